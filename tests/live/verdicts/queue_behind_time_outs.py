"""A callee stops answering, and a pool's calls to it time out. Other requests queue behind them.

The callee must get their time too. CONTROL=1: it answers just before the time-out.
"""

import os
import sys
import time
import urllib.request
from contextlib import suppress

from tests.live.support.script import CONTROL
from tests.live.support.servers import incident
from tests.live.support.verdicts import run


def db(path):
    if incident():
        time.sleep(0.25 if CONTROL else 600)


def wsgi(environment, start):
    if environment["PATH_INFO"] == "/search":
        with suppress(OSError):
            urllib.request.urlopen("http://127.0.0.1:24001/", timeout=0.3).read()
    start("200 OK", [("Content-Length", "2")])
    return [b"ok"]


def main(case):
    case.service("db-1", 24001, db)
    gunicorn = [sys.executable, "-B", "-m", "gunicorn", "--pythonpath", os.path.dirname(__file__)]
    flags = ["-b127.0.0.1:24000", "--threads=2", "--keep-alive=99"]
    case.trace("api-1", [*gunicorn, *flags, "queue_behind_time_outs:wsgi"], 24000)
    case.drive(24000, lambda t: {"/items": 40, "/search": 6})
    case.judge(
        "db-1 does not answer in time",
        right=lambda cause: cause["tier"] == "db" and cause["share"] > 0.8,
    )


if __name__ == "__main__":
    run(main)
