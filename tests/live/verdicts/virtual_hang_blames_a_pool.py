"""A thread keeps a ReentrantLock, and each request's virtual thread hangs at it, before any call.

CONTROL=1: they are platform threads.
"""

import time


from tests.live.support.runtimes import java_shop
from tests.live.support.script import CONTROL, verdict
from tests.live.support.verdicts import run


def db(path):
    time.sleep(0.003)


def main(case):
    case.service("db-1", 24001, db)
    java_shop(case, virtual=not CONTROL, once="prices.lock(); Thread.sleep(600000);")
    case.drive(24000, lambda t: {"/": 30}, calm=25, slow=20)
    said = case.why()["verdict"]
    verdict(
        "on a lock" in said and "pool's connections" not in said and "Compiler" not in said, said
    )


run(main, live=True)
