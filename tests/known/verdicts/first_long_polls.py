"""Calm: clients begin to poll and are held for a minute, so no poll has ended yet.

CONTROL=1: they have polled from the start.
"""

import threading
import time
from contextlib import suppress

from tests.live.support.script import CONTROL
from tests.live.support.servers import get
from tests.live.support.verdicts import run


def app(path):
    time.sleep(0.005 if path == "/" else 60)


def poll():
    with suppress(OSError):
        while True:
            get(24000, "/poll")


def begin_polls():
    for _ in range(60):
        threading.Thread(target=poll, daemon=True).start()


def main(case):
    case.service("app-1", 24000, app)
    threading.Timer(0 if CONTROL else 12, begin_polls).start()
    case.drive(24000, lambda t: {"/": 100}, calm=12, slow=15)
    case.judge("nothing is slower", least=0, whole=lambda answer: answer["state"] != "hang")


run(main, live=True)
