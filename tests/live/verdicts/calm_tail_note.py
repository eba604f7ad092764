"""Calm: one request in a hundred takes 80 ms and the rest 2 ms, throughout."""

import random
import re
import time

from tests.live.support.script import CONTROL
from tests.live.support.verdicts import run


def app(path):
    time.sleep(0.08 if random.random() < (0.2 if CONTROL else 0.01) else 0.002)


def main(case):
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/": 150}, calm=20, slow=20)

    def whole(answer):
        print(answer["note"])
        rose = answer["causes"] and answer["rise_ns"] > 2e7
        return not rose and not re.search(r"p99\.9 rose \d\d", answer["note"] or "")

    case.judge("nothing changes", least=0, whole=whole)


run(main)
