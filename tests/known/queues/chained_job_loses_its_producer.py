"""A stream's worker adds the next step and acknowledges its own in one MULTI, so that both happen
or neither. The next step's producer is that job.

CONTROL=1: it sends the two commands one after the other.
"""

from tests.live.support.brokers import (
    bank,
    count,
    drain,
    finish,
    listed,
    load,
    redis,
    runs_of,
    sent,
    shop,
    worker,
)
from tests.live.support.recorded import need, verdict

WORKER = """import redis
client = redis.Redis()
client.xgroup_create(ARGS[0], "all", "0", mkstream=True)
ready()
while True:
    for _, entries in client.xreadgroup("all", "one", {ARGS[0]: ">"}, count=1, block=1000):
        for name, fields in entries:
            order = work(fields[b"order"])
            both = client if CONTROL or ARGS[0] == "mail" else client.pipeline()
            if ARGS[0] == "orders":
                both.xadd("mail", {"order": message(order | {"step": 1})})
            both.xack(ARGS[0], "all", name)
            if both is not client:
                both.execute()"""
redis()
bank()
worker("first-1", WORKER, "orders")
worker("second-1", WORKER, "mail")
shop(
    "import redis\nclient = redis.Redis()\nput = lambda order: client.xadd('orders', {'order':"
    " message(order)})"
)
load(10, 5, {"bank": 1})
drain(2 * sent())
finish()
jobs, _ = listed()
steps = {(one["n"], one["step"]): job for job in jobs for one in runs_of(job)}
pairs = [
    (steps[n, 0], steps[n, 1]) for n in range(2, sent() + 1) if (n, 0) in steps and (n, 1) in steps
]
need(len(pairs) >= 45, f"only {len(pairs)} pairs of jobs")
linked = sum(second["producer"] == first["id"] for first, second in pairs)
print("first steps:", count(first["doubts"] for first, _ in pairs))
verdict(
    linked == len(pairs),
    f"{len(pairs)} second steps have their producer",
    f"{linked}; {count(second.get('producer_missing') for _, second in pairs)}",
)
