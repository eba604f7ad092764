"""A server starts a thread for each request, which names itself after the request's user.

CONTROL=1: the threads keep their first name.
"""

import threading
import time
from pathlib import Path

from tests.live.support.script import CONTROL, STITCH, need
from tests.live.support.script import run as command
from tests.live.support.script import stop, verdict
from tests.live.support.verdicts import run

USER = "marguerite"


def work(user):
    if not CONTROL:
        Path("/proc/thread-self/comm").write_text(user)
    time.sleep(0.02)


def app(path):
    worker = threading.Thread(target=work, args=[path.strip("/").rpartition("=")[2]])
    worker.start()
    worker.join()


def main(case):
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {f"/cart?user={USER}": 20}, calm=1, slow=1)
    stop(case.hosts)
    need(command(STITCH, "requests", "--json", "--input=recordings").stdout, "no requests")
    found = command(STITCH, "dump", "recordings/app-1.stitch").stdout.count(USER)
    verdict(not found, f"the user's name is in the recording {found} times")


run(main)
