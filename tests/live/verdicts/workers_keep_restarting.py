"""gunicorn's workers begin to crash, and each new one imports the application again."""

import sys

from tests.live.support.script import write
from tests.live.support.verdicts import run

APP = """
import os, time
until = time.thread_time() + 0.3
while time.thread_time() < until: pass
served = []
def app(environ, start_response):
    served.extend([1] * os.path.exists("incident"))
    if len(served) == 60: os._exit(1)
    start_response("200 OK", [("Content-Length", "2")])
    return [b"ok"]
"""


def main(case):
    write("shop.py", APP)
    case.trace("app-1", [sys.executable, "-m", "gunicorn", "-b127.0.0.1:24001", "shop:app"], 24001)
    proxy = "server { listen 24000; location / { proxy_pass http://127.0.0.1:24001; } }"
    case.nginx("edge-1", 24000, proxy)
    case.drive(24000, lambda t: {"/": 40})
    case.judge(
        "the worker of app-1 exits after every 60 requests",
        whole=lambda answer: "of it is requests queued at app on app-1 for new" in answer["verdict"]
        and answer.get("restarts", {}).get("count", 0) >= 2,
    )


run(main)
