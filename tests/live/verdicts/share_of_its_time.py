"""Every request takes 60 ms at the database.

A new endpoint does that and then waits 30 ms for a partner.
"""

import re
import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import get
from tests.live.support.verdicts import run


def db(path):
    time.sleep(0.06)


def partner(path):
    time.sleep(0.03)


def app(path):
    if path == "/export" or not CONTROL:
        get(24001)
    if path == "/export":
        get(24002)


def main(case):
    case.service("db-1", 24001, db)
    case.untraced(24002, partner)
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/read": 100, "/export": 20 if t > 0 else 0})

    def whole(answer):
        said = re.search(r"(\d+)% of its time is (.*)", answer["verdict"])
        return said and abs(int(said[1]) - (33 if "untraced" in said[2] else 66)) <= 10

    case.judge(
        "/export is new; 66% of its time is the database and 33% the partner",
        least=1.3,
        whole=whole,
    )


run(main)
