"""A quiet service (2 requests a second) takes over another's traffic (150 a second), and its pool
of two is too small.
"""

import threading
import time

from tests.live.support.script import CONTROL
from tests.live.support.verdicts import run

pool = threading.Semaphore(2)


def app(path):
    with pool:
        time.sleep(0.011)


def main(case):
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/": 150 if t > 0 else 12 if CONTROL else 2}, calm=35, slow=50)
    case.judge(
        "load rose, and requests wait for app-1's pool",
        right=lambda cause: cause["host"] == "app-1",
        least=2,
    )


run(main)
