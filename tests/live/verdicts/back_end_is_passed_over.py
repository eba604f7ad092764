"""nginx passes over a back end that always answers 503. Then the other one's database fails."""

import random

from tests.live.support.script import verdict
from tests.live.support.servers import get, incident
from tests.live.support.verdicts import run

EDGE = """upstream app {
  server 127.0.0.1:24001 max_fails=0; server 127.0.0.1:24002 backup; keepalive 16;
}
server {
  listen 127.0.0.1:24000; location / { proxy_pass http://app; proxy_next_upstream http_503; }
}
"""


def drained(path):
    return 503


def app(path):
    return get(24003)


def db(path):
    return 500 if incident() and random.random() < 0.4 else 200


def main(case):
    case.service("db-1", 24003, db)
    case.service("app-1", 24001, drained)
    case.service("app-2", 24002, app)
    case.nginx("edge-1", 24000, EDGE)
    case.drive(24000, lambda t: {"/": 30})
    answer = case.why()
    verdict((answer["failures"] or {}).get("host") == "db-1", answer["verdict"])


run(main)
