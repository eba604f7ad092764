"""Each request's virtual thread starts to call Thread.sleep.

CONTROL=1: they are platform threads.
"""

import time


from tests.live.support.runtimes import java_shop, share
from tests.live.support.script import CONTROL
from tests.live.support.verdicts import run


def db(path):
    time.sleep(0.003)


def main(case):
    case.service("db-1", 24001, db)
    java_shop(case, virtual=not CONTROL, each="Thread.sleep(120);")
    case.drive(24000, lambda t: {"/": 30}, calm=25, slow=20)
    case.judge("shop sleeps", whole=lambda answer: share(answer, tier="shop", kind="sleep") > 0.9)


run(main)
