"""A JVM's heap fills, and ZGC stalls the threads that allocate.

CONTROL=1: it has G1.
"""

import time


from tests.live.support.runtimes import java_shop
from tests.live.support.script import CONTROL
from tests.live.support.verdicts import run


def db(path):
    time.sleep(0.003)


def main(case):
    case.service("db-1", 24001, db)
    java_shop(
        case,
        virtual=False,
        each="for (int i = 0; i < 4000; i++) junk = new byte[1000];",
        once="while (kept.size() < 5000000) kept.add(new int[4]);",
        flags=["-XX:+UseG1GC" if CONTROL else "-XX:+UseZGC"],
    )
    case.drive(24000, lambda t: {"/": 30}, calm=25, slow=20)
    case.judge(
        "the heap is nearly full",
        whole=lambda answer: "garbage" in answer["verdict"] + (answer["note"] or ""),
    )


run(main)
