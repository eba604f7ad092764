"""A request's eight calls, once made side by side, are now made in a row. Each is as fast.

CONTROL=1: they stay side by side, and the callee turns slow.
"""

import os
import time

from tests.live.support.script import CONTROL, write
from tests.live.support.verdicts import run

APP = r"""
const http = require('http'), fs = require('fs'), agent = new http.Agent({keepAlive: true});
const call = () => new Promise(
  ok => http.get({port: 24001, host: '127.0.0.1', agent}, a => a.resume().on('end', ok)));
let inRow = false;
if (!process.env.CONTROL) setInterval(() => inRow = fs.existsSync('incident'), 200);
http.createServer(async (q, r) => {
  if (inRow) for (let n = 0; n < 8; n++) await call();
  else await Promise.all(Array.from({length: 8}, call));
  r.end('ok');
}).listen(24000, '127.0.0.1');
"""


def db(path):
    time.sleep(0.08 if CONTROL and os.path.exists("incident") else 0.01)


def main(case):
    case.service("db-1", 24001, db)
    write("app.js", APP)
    case.trace("web-1", ["node", "app.js"], 24000)
    case.drive(24000, lambda t: {"/": 10})
    case.judge(
        "db-1 sleeps" if CONTROL else "web-1 makes its calls to db in a row",
        right=lambda cause: cause["tier"] == ("db" if CONTROL else "web"),
    )


run(main)
