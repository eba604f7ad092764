"""Calls hang in a database and fill gunicorn's pool, behind nginx. The recordings end meanwhile.

CONTROL=1: the pool is so large that no request waits for it.
"""

import os
import sys
import time

from tests.live.support.script import CONTROL, verdict
from tests.live.support.servers import get, incident
from tests.live.support.verdicts import run


def db(path):
    if incident():
        time.sleep(600)


def wsgi(environment, start):
    get(24002) if environment["PATH_INFO"] == "/users" else time.sleep(0.005)
    start("200 OK", [("Content-Length", "2")])
    return [b"ok"]


def main(case):
    case.service("db-1", 24002, db)
    gunicorn = [sys.executable, "-B", "-m", "gunicorn", "--pythonpath", os.path.dirname(__file__)]
    flags = ["-b127.0.0.1:24001", f"--threads={200 if CONTROL else 8}", "--keep-alive=99"]
    case.trace("api-1", [*gunicorn, *flags, "hang_at_a_recordings_end:wsgi"], 24001)
    upstream = "upstream a { server 127.0.0.1:24001; keepalive 16; }"
    server = "server { listen 24000; location / { proxy_pass http://a; } }"
    case.nginx("web-1", 24000, upstream + server)
    case.drive(24000, lambda t: {"/items": 25, "/users": 12}, calm=17, slow=8)
    for collector in case.hosts:
        collector.kill()
    answer = case.why()
    verdict(answer["causes"][0].get("host") == "db-1", answer["verdict"])


if __name__ == "__main__":
    run(main)
