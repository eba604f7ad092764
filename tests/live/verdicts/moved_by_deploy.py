"""A deploy moves the app from app-1 to app-2, where it is just as fast.

Half a second later the database slows by 30 ms.
"""

import threading
import time

from tests.live.support.script import CONTROL, write
from tests.live.support.servers import get, incident
from tests.live.support.verdicts import run


def db(path):
    time.sleep(0.032 if incident() else 0.002)


def app(path):
    get(24003)
    get(24004)


def partner(path):
    time.sleep(0.07)


def main(case):
    case.untraced(24004, partner)
    case.service("db-1", 24003, db)
    case.service("app-1", 24001, app)
    case.service("app-2", 24002, app)
    case.nginx(
        "edge-1",
        24000,
        """upstream old { server 127.0.0.1:24001; keepalive 64; }
        upstream new { server 127.0.0.1:24002; keepalive 64; }
        server { listen 127.0.0.1:24000; root .; location / {
          if (-f $document_root/deployed) { proxy_pass http://new; }
          proxy_pass http://old; } }""",
    )
    threading.Timer(11.5, lambda: CONTROL or write("deployed", "")).start()
    case.drive(24000, lambda t: {"/": 100})
    case.judge(
        "all of the rise is db-1's sleep; the partner takes 70 ms throughout",
        least=1.2,
        right=lambda cause: cause["host"] == "db-1" and cause["share"] >= 0.9,
    )


run(main)
