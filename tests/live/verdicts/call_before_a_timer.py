"""A call that nobody awaits turns slow while its request sleeps on a timer, which turns longer too.

Only the polls' timeouts tell it from a request that awaits the call and then sleeps.
CONTROL=1: the request awaits the call, and has no timer.
"""

import time

from tests.live.support.script import CONTROL, write
from tests.live.support.servers import incident
from tests.live.support.verdicts import run

APP = """
const http = require('http'), fs = require('fs');
http.createServer((q, r) => {
  const end = () => r.end('ok');
  http.get('http://127.0.0.1:24001/note', x => x.resume().on('end', () => %s && end()));
  if (!%s) setTimeout(end, fs.existsSync('incident') ? 100 : 10);
}).listen(24000, '127.0.0.1');
"""


def audit(path):
    time.sleep(0.08 if incident() else 0.002)


def is_right(cause):
    return cause["tier"] == ("audit" if CONTROL else "shop") and cause["kind"] == "sleep"


def main(case):
    case.service("audit-1", 24001, audit)
    case.trace("shop-1", ["node", write("shop.js", APP % (int(CONTROL), int(CONTROL)))], 24000)
    case.drive(24000, lambda t: {"/": 20})
    case.judge("shop's own timer went from 10 to 100 ms", right=is_right)


run(main)
