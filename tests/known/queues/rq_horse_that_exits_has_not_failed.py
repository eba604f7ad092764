"""Every other RQ job's work horse dies with the exit code 1, as when a C library calls exit(). RQ
counts those as failed, and so must stitch.

CONTROL=1: they die of SIGKILL.
"""

from tests.live.support.brokers import (
    drain,
    finish,
    host,
    listed,
    load,
    redis,
    redis_cli,
    shop,
    tell,
)
from tests.live.support.recorded import log_of, until, verdict, write

redis()
write(
    "tasks.py",
    """from app import *
def settle(order):
    if work(order)["bad"]:
        os.kill(os.getpid(), 9) if CONTROL else os._exit(1)""",
)
pool = host("worker-1", ["rq", "worker", "orders"])
until(lambda: "Listening" in log_of(pool), 60, "RQ")
shop(
    "import rq, redis, tasks\nqueue = rq.Queue('orders', connection=redis.Redis())\nput = lambda"
    " order: queue.enqueue(tasks.settle, order)"
)
load(3, 8, {"bad": False}, {"bad": True})
drain()
until(lambda: redis_cli("zcard", "rq:failed:orders") == "12", 10, "RQ's twelve failures")
finish()
tell()
jobs, _ = listed()
failed = sum(bool(job.get("failed")) for job in jobs)
verdict(failed == 12, "12 failed jobs", f"{failed} of {len(jobs)}")
