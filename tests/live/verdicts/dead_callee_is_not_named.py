"""A database dies, and its caller answers 500. The verdict must name the database.

CONTROL=1: it lives, and answers 500 itself.
"""

import os

from tests.live.support.script import CONTROL, verdict
from tests.live.support.servers import get, incident
from tests.live.support.verdicts import run


def db(path):
    if incident():
        return 500 if CONTROL else os._exit(1)


def app(path):
    try:
        return get(24001)
    except OSError:
        return 500


def main(case):
    case.service("db-1", 24001, db)
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/": 50})
    answer = case.why()
    verdict("db" in answer["verdict"].split(), answer["verdict"])


run(main)
