"""The lists `orders-1` and `orders-2` have a tier each, and the first one's worker hangs.
Its messages wait, and that is a backlog.

CONTROL=1: they are called `orders-bill` and `orders-mail`.
"""

from tests.live.support.brokers import finish, load, order, redis, redis_cli, shop, tell, worker
from tests.live.support.recorded import CONTROL, need, verdict

WORKER = """import redis
client = redis.Redis()
ready()
while True:
    if found := client.brpop(ARGS[0], 1):
        work(found[1])"""
keys = ("orders-bill", "orders-mail") if CONTROL else ("orders-1", "orders-2")
redis()
worker("billing-1", WORKER, keys[0])
worker("mailer-1", WORKER, keys[1])
shop(
    "import redis\nclient = redis.Redis()\nput = lambda order: client.lpush(order['key'],"
    " message(order))"
)
kinds = [{"key": key} for key in keys]
load(20, 10, *kinds)
order(key=keys[0], seconds=3600)
load(20, 18, *kinds)
length = int(redis_cli("llen", keys[0]))
finish()
need(length == 180, f"the list has {length}")
rows, why = tell()
waiting = sum(row["waiting"] for row in rows if "billing" in row["tiers"])
verdict(
    why["state"] == "backlog" and waiting >= 0.7 * length,
    f"a backlog of {length}",
    f"{why['state']}, with {waiting} waiting",
)
