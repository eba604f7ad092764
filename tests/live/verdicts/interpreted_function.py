"""In Node.js, a function that is too rare to be compiled becomes slow. Its caller is compiled.

The program is stripped, as Debian's is.
"""

import shutil
import subprocess

from tests.live.support.script import write
from tests.live.support.verdicts import run

APP = """const fs = require('fs');
const rooms = Array.from({length: 50000}, (_, id) => ({id}));
function serve(job) { return job().length; }
%PrepareFunctionForOptimization(serve); serve(() => ''); serve(() => 'a');
%OptimizeFunctionOnNextCall(serve);
function save() { return fs.existsSync('incident') ? JSON.stringify(rooms) : ''; }
%NeverOptimizeFunction(save);
require('http').createServer((_, reply) => reply.end(`${serve(save)}`)).listen(24000);
"""


def main(case):
    flags = ["--allow-natives-syntax", "--no-sparkplug"]
    subprocess.run(["strip", "-o", "node", shutil.which("node")], check=True)
    case.trace("app-1", ["./node", *flags, write("app.js", APP)], 24000)
    case.drive(24000, lambda t: {"/": 20})
    case.judge("save is slow, and serve only calls it", lambda c: "save" in c["text"])


run(main)
