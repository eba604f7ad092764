"""/report always takes 100 ms in the database.

/pay always waits 90 ms for a partner, and now also 40 ms for the ledger.
"""

import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import get, incident
from tests.live.support.verdicts import run


def partner(path):
    time.sleep(0.09)


def db(path):
    time.sleep(0.1)


def ledger(path):
    time.sleep(0.04 if incident() else 0)


def app(path):
    if path == "/report":
        get(24002)
    else:
        get(24001)
        get(24003)


def main(case):
    case.untraced(24001, partner)
    case.service("db-1", 24002, db)
    case.service("ledger-1", 24003, ledger)
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/pay": 80, "/report": 0 if CONTROL else 20})
    case.judge(
        "all of the rise is ledger-1; the partner takes 90 ms throughout",
        least=1.2,
        right=lambda cause: cause["host"] == "ledger-1" and cause["share"] > 0.9,
    )


run(main)
