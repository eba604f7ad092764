"""Each request calls two untraced partners. One slows by 36 ms and the other by 24 ms."""

import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import get, incident
from tests.live.support.verdicts import run, says


def bank(path):
    time.sleep(0.038 if incident() else 0.002)


def fraud(path):
    time.sleep(0.026 if incident() and not CONTROL else 0.002)


def app(path):
    get(24001)
    get(24002)


def main(case):
    case.untraced(24001, bank)
    case.untraced(24002, fraud)
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/": 80})
    share = 1 if CONTROL else 0.6
    case.judge(
        f"{share:.0%} of the rise is the peer on port 24001",
        right=lambda cause: says(cause, ":24001") and abs(cause["share"] - share) < 0.1,
    )


run(main)
