"""Two workers call a database whose times vary widely but never change.

Load goes from 40 to 175 a second.
"""

import random
import sys
import time

from tests.live.support.script import CONTROL, write
from tests.live.support.verdicts import run

APP = """
from tests.live.support.servers import get
def app(env, start):
    get(24002); start("200 OK", [("Content-Length", "2")]); return [b"ok"]
"""


def db(path):
    time.sleep(0.008 if CONTROL else 0.06 if random.random() < 0.1 else 0.002)


def blames_only_the_queue(answer):
    shares = [(cause["tier"], cause["kind"], cause["share"]) for cause in answer["causes"]]
    database = sum(share for tier, kind, share in shares if (tier, kind) == ("db", "sleep"))
    return shares and shares[0][:2] == ("app", "queue") and database < 0.1


def main(case):
    write("site_app.py", APP)
    case.service("db-1", 24002, db)
    case.trace(
        "app-1",
        [sys.executable, "-m", "gunicorn", "-w", 2, "-b", "127.0.0.1:24000", "site_app:app"],
        24000,
    )
    time.sleep(1)
    case.drive(24000, lambda t: {"/": 175 if t > 0 else 40}, slow=12)
    case.judge(
        "load rose and app-1's two workers are too few; db-1 is as fast as ever",
        least=1.5,
        whole=blames_only_the_queue,
    )


run(main)
