"""Celery with --max-tasks-per-child 5. Every task succeeds, so no job may have failed.

CONTROL=1 leaves the flag out.
"""

import time

from tests.live.support.brokers import (
    bank,
    celery,
    count,
    drain,
    finish,
    listed,
    load,
    redis,
    sent,
    shop,
    tell,
)
from tests.live.support.recorded import CONTROL, log_of, need, verdict

redis()
bank()
flags = "-c 2" + ("" if CONTROL else " --max-tasks-per-child 5")
pool = celery("redis://127.0.0.1", "settle = app.task(name='settle')(work)", flags)
shop("import tasks\nput = lambda order: tasks.settle.delay(order)")
load(5, 20, {"bank": 1, "seconds": 0.02})
drain()
time.sleep(3)
succeeded = log_of(pool).count("succeeded in")
finish()
need(succeeded == sent(), f"only {succeeded} tasks succeeded")
rows, why = tell()
jobs, _ = listed()
failed = [job for job in jobs if job.get("failed")]
print(
    "the failed jobs:",
    count((job["certainty"], f"{job['latency_ns'] / 1e9:.1f} s") for job in failed),
)
verdict(
    not failed and why["state"] != "failures",
    f"no failure in {succeeded} tasks",
    f"{len(failed)} of {len(jobs)} jobs failed",
)
