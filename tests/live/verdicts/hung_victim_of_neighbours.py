"""Each request computes for 450 ms. Then six hogs share its CPU, so that it seems to hang.

It mostly waits for that CPU.
"""

import os
import re
import threading
import time
from contextlib import suppress

from tests.live.support.script import STITCH, need
from tests.live.support.script import run as command
from tests.live.support.script import spawn, verdict
from tests.live.support.servers import get
from tests.live.support.verdicts import run

CPU = max(os.sched_getaffinity(0))


def app(path):
    os.sched_setaffinity(0, [CPU])
    end = time.thread_time() + 0.45
    while time.thread_time() < end:
        sum(range(100_000))


def client():
    with suppress(OSError):
        while True:
            get(24000)


def main(case):
    case.service("app-1", 24000, app)
    threading.Thread(target=client, daemon=True).start()
    time.sleep(26)
    for _ in range(6):
        hog = ["taskset", "-c", CPU, "sh", "-c", "while :; do :; done"]
        spawn(hog, "hog")
    said = []
    for _ in range(16):
        time.sleep(0.4)
        answer = command(STITCH, "why", f"--cluster={case.cluster}").stdout
        said += re.findall(r"not finished: .*?(running on the CPU|waiting for a CPU)", answer)
    need(said, "no hang was told")
    running = said.count("running on the CPU")
    verdict(2 * running <= len(said), f"{running} of {len(said)} hangs are said to be computing")


run(main, live=True)
