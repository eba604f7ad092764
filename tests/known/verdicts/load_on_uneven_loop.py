"""Three workers call a service of which one call in twelve takes 80 ms, as ever. Load goes from 50
to 270 a second.
"""

import random
import sys
import time

from tests.live.support.cases import CONTROL, RiseCase, run

APP = """
from tests.live.support import cases
def app(env, start):
    cases.get(24002); start("200 OK", [("Content-Length", "2")]); return [b"ok"]
"""


def search(path):
    time.sleep(0.008 if CONTROL else 0.08 if random.random() < 1 / 12 else 0.001)


def main(c):
    open("site_app.py", "w").write(APP)
    c.service("search-1", 24002, search)
    c.trace(
        "app-1",
        [sys.executable, "-m", "gunicorn", "-w", 3, "-b", "127.0.0.1:24000", "site_app:app"],
        24000,
    )
    time.sleep(1)
    c.drive(24000, lambda t: {"/": 270 if t > 0 else 50}, slow=12)
    return c.judge(
        "load rose and app-1's three workers are too few; search-1 is as fast as ever",
        least=1.3,
        right=lambda x: x["host"] == "app-1" and x["kind"] == "queue" and x["share"] > 0.8,
    )


run(main, kind=RiseCase)
