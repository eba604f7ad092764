"""Writes go out in batches of four, or after 50 ms. Traffic falls, so batches wait for the timer.
"""

import queue
import threading
import time

from tests.live.support.cases import CURE, RiseCase, get, holder, run

jobs = queue.SimpleQueue()


def store(path):
    time.sleep(0.001)


def batcher():
    while True:
        batch = [jobs.get()]
        until = time.time() + (0.001 if CURE else 0.05)
        try:
            while len(batch) < 4:
                batch.append(jobs.get(timeout=max(until - time.time(), 0)))
        except queue.Empty:
            pass
        get(24001)
        for done in batch:
            done.set()


def api(path):
    if not hasattr(api, "on"):
        api.on = threading.Thread(target=batcher, daemon=True)
        api.on.start()
    done = threading.Event()
    jobs.put(done)
    done.wait()


def main(c):
    c.service("store-1", 24001, store)
    c.service("api-1", 24000, api)
    c.drive(24000, lambda t: {"/": 30 if t > 0 else 500})
    return c.judge(
        "api-1's batcher waits out its 50 ms timer; store-1 is as fast as ever",
        right=lambda x: x["host"] == "api-1" and "sleep" in (x["kind"], holder(x).get("doing")),
        place=lambda x: x["host"] == "api-1" and x["kind"] in ("wait", "queue"),
    )


run(main, kind=RiseCase)
