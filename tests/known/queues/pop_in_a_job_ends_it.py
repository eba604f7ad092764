"""A list's worker takes a token from a second list for its call to the bank, and puts it back: a
semaphore, as Redis's manual has it. Each order is one job with its call, or else has a doubt.

CONTROL=1: it takes no token.
"""

from tests.live.support.brokers import (
    bank,
    count,
    drain,
    finish,
    listed,
    load,
    redis,
    redis_cli,
    runs_of,
    sent,
    shop,
    tell,
    worker,
)
from tests.live.support.recorded import need, verdict

redis()
bank()
redis_cli("rpush", "tokens", "a", "b")
worker(
    "worker-1",
    """import redis
client = redis.Redis()
ready()
while True:
    if found := client.brpop("orders", 1):
        token = None if CONTROL else client.blpop("tokens", 5)[1]
        work(found[1])
        if token:
            client.rpush("tokens", token)""",
)
shop(
    "import redis\nclient = redis.Redis()\nput = lambda order: client.lpush('orders',"
    " message(order))"
)
load(10, 5, {"bank": 1, "seconds": 0.03})
drain()
finish()
tell()
jobs = [job for job in listed()[0] if job["queue"] == "orders"]
need(len(jobs) >= sent() - 1, f"only {len(jobs)} jobs")
cut = [job for job in jobs if not runs_of(job) and job["certainty"] != "doubtful"]
verdict(
    len(cut) <= 1,
    "each job has its call, or a doubt",
    f"{len(cut)} of {len(jobs)} have neither: {count(job['certainty'] for job in cut)}",
)
