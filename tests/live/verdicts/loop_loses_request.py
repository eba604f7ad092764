"""An event loop never answers `/pay`, and goes on answering `/read`. The hang is missed."""

import re

from tests.live.support.script import write
from tests.live.support.verdicts import run

APP = """
require('http').createServer((q, r) => {
  if (q.url != '/pay' || !require('fs').existsSync('incident')) r.end('ok');
}).listen(24000, '127.0.0.1');
"""


def main(case):
    case.trace("web-1", ["node", write("app.js", APP)], 24000)
    case.drive(24000, lambda t: {"/read": 20, "/pay": 10})
    case.judge(
        "about 80 requests hang",
        least=0,
        whole=lambda answer: re.search(r"\d\d requests have hung", answer["verdict"]),
    )


run(main, live=True)
