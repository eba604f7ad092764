"""The only host shuts down, and its collector with it. `why` must not call the present calm.

CONTROL=1: only its traffic ends.
"""

import time

from tests.live.support.script import CONTROL, stop, verdict
from tests.live.support.verdicts import run


def app(path):
    time.sleep(0.01)


def main(case):
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/": 100}, calm=15, slow=0.1)
    if not CONTROL:
        stop(case.hosts)
    time.sleep(25)
    answer = case.why()
    verdict(answer["state"] != "calm", f"25 s after the last request: {answer['verdict']}")


run(main, live=True)
