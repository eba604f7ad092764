"""The only server dies, and every connection is refused. Its collector lives on."""

import os
import signal
import sys
import time
from pathlib import Path

from tests.live.support.script import verdict
from tests.live.support.verdicts import run


def app(path):
    time.sleep(0.01)


def crash():
    os.kill(int(Path("pid").read_text()), signal.SIGKILL)


def main(case):
    shell = ["sh", "-c", '"$@" & echo $! > pid; sleep 600', "sh"]
    case.trace("app-1", [*shell, sys.executable, sys.argv[0]], 24000, KNOWN_ROLE="app 24000")
    case.drive(24000, lambda t: {"/": 100}, calm=12, slow=15, act=crash)
    answer = case.why()
    verdict(answer["state"] != "calm", f"15 s after its death, `why` says: {answer['verdict']}")


run(main, live=True)
