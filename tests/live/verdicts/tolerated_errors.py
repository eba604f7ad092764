"""The web tier ignores an optional service that has always answered 503.

Then payments, which it needs, begins to fail.
"""

import random

from tests.live.support.script import CONTROL
from tests.live.support.servers import get, incident
from tests.live.support.verdicts import run


def banners(path):
    return 200 if CONTROL else 503


def payments(path):
    return 500 if incident() and random.random() < 0.4 else 200


def web(path):
    get(24001)
    return get(24002)


def main(case):
    case.service("banners-1", 24001, banners)
    case.service("payments-1", 24002, payments)
    case.service("web-1", 24000, web)
    case.drive(24000, lambda t: {"/pay": 100})
    case.judge(
        (
            "the new errors begin in payments-1; banners-1 failed as often before, and no request"
            " fails for it"
        ),
        least=0,
        whole=lambda answer: answer["failures"] and answer["failures"]["tier"] == "payments",
    )


run(main)
