"""The entry server begins to close the connection on 30% of its requests, with no reply."""

import random
import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import incident
from tests.live.support.verdicts import run


def web(path):
    time.sleep(0.003)
    if incident() and random.random() < 0.3:
        if CONTROL:
            return 500
        raise OSError


def main(case):
    case.service("web-1", 24000, web)
    case.drive(24000, lambda t: {"/": 100})
    case.judge("30% of requests get no reply", least=0, whole=lambda answer: answer["failures"])


run(main)
