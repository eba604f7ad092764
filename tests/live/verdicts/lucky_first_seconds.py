"""One request in 20 takes a slow path, but none in the first 2 s. At 17 s all begin to take it.

The rise must not be dated to those first seconds. CONTROL=1: they have slow requests too.
"""

import random
import time

from tests.live.support.script import CONTROL, verdict
from tests.live.support.servers import incident
from tests.live.support.verdicts import run

FIRST = []


def app(path):
    FIRST.append(time.time())
    early = time.time() - FIRST[0] < 2
    if incident() or random.random() < (0.15 * CONTROL if early else 0.05):
        time.sleep(random.uniform(0.022, 0.032) + 0.006 * incident())


def main(case):
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/": 25}, calm=17, slow=12)
    answer = case.why()
    early = case.change - answer["range"]["from_ns"] / 1e9
    verdict(answer["state"] != "rise" or early < 3, f"{early:.0f} s early: {answer['verdict']}")


run(main)
