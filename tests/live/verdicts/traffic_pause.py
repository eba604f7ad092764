"""Traffic pauses for 8 s, as in a switch-over, and comes back at the same rate.

Later a lock slows requests.
"""

import threading
import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import incident
from tests.live.support.verdicts import run

gate = threading.Lock()


def hog():
    while True:
        time.sleep(0.1)
        if incident():
            with gate:
                time.sleep(0.05)


def app(path):
    if not hasattr(app, "on"):
        app.on = threading.Thread(target=hog, daemon=True)
        app.on.start()
    with gate:
        pass


def main(case):
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/": 0 if -15 < t < -5 and not CONTROL else 100}, calm=20)
    case.judge(
        "a lock on app-1; the rate is 100 a second before and after the pause",
        right=lambda cause: cause["kind"] == "lock",
    )


run(main)
