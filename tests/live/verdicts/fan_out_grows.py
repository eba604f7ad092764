"""One request's calls go from 4 to 20, made four at a time. Each is as fast as before."""

import time

from tests.live.support.script import write
from tests.live.support.verdicts import run

APP = r"""
const http = require('http'), fs = require('fs'), agent = new http.Agent({keepAlive: true});
const call = () => new Promise(
  ok => http.get({port: 24001, host: '127.0.0.1', agent}, a => a.resume().on('end', ok)));
let many = false; setInterval(() => many = fs.existsSync('incident'), 200);
http.createServer(async (q, r) => {
  for (let i = 0; i < (many ? 5 : 1); i++) {
    if (process.env.CONTROL) for (let n = 0; n < 4; n++) await call();
    else await Promise.all([call(), call(), call(), call()]);
  }
  r.end('ok');
}).listen(24000, '127.0.0.1');
"""


def db(path):
    time.sleep(0.01)


def main(case):
    case.service("db-1", 24001, db)
    write("app.js", APP)
    case.trace("web-1", ["node", "app.js"], 24000)
    case.drive(24000, lambda t: {"/": 20})
    case.judge(
        "web-1 makes 20 calls to db a request, was 4",
        right=lambda cause: "calls" in cause
        and 18 <= cause["calls"]["range"] <= 22
        and 3.5 < cause["calls"]["baseline"] < 4.5,
    )


run(main)
