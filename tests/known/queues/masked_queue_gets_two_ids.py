"""A shop writes to twelve lists `jobs:WORD`, and the worker of `jobs:invoice` hangs.
Its messages were made and wait, and that is a backlog.

CONTROL=1: the lists are called `queue:WORD`.
"""

from tests.live.support.brokers import finish, load, order, redis, redis_cli, shop, tell, worker
from tests.live.support.recorded import CONTROL, need, verdict

words = "invoice mail push audit search report export import resize notify refund cleanup".split()
keys = [f"{'queue' if CONTROL else 'jobs'}:{word}" for word in words]
redis()
worker(
    "billing-1",
    """import redis
client = redis.Redis()
ready()
while True:
    if found := client.brpop(ARGS[0], 1):
        work(found[1])""",
    keys[0],
)
shop(
    "import redis\nclient = redis.Redis()\nput = lambda order: client.lpush(order['key'],"
    " message(order))"
)
kinds = [{"key": key} for key in keys]
load(48, 10, *kinds)
order(key=keys[0], seconds=3600)
load(48, 18, *kinds)
length = int(redis_cli("llen", keys[0]))
finish()
need(length == 72, f"the list has {length}")
rows, why = tell()
made, waiting = (
    sum(row[key] for row in rows if "billing" in row["tiers"]) for key in ("made", "waiting")
)
right = why["state"] == "backlog" and 0.7 * length <= waiting <= 1.3 * length
verdict(
    right,
    f"113 made, and a backlog of {length}",
    f"{made} made, and {why['state']} with {waiting} waiting",
)
