"""Two applications each have a list `celery`, in Redis's databases 0 and 1. Billing's worker hangs.
Its messages wait, and that is a backlog.

CONTROL=1: the second list has another name.
"""

from tests.live.support.brokers import finish, load, order, redis, redis_cli, shop, tell, worker
from tests.live.support.recorded import CONTROL, need, verdict

WORKER = """import redis
client = redis.Redis(db=int(ARGS[0]))
ready()
while True:
    if found := client.brpop(ARGS[1], 1):
        work(found[1])"""
other = "mail" if CONTROL else "celery"
redis()
worker("billing-1", WORKER, 0, "celery")
worker("mailer-1", WORKER, 1, other)
shop(
    """import redis
clients = [redis.Redis(db=db) for db in (0, 1)]
put = lambda order: clients[order["db"]].lpush(order["key"], message(order))"""
)
kinds = {"db": 0, "key": "celery"}, {"db": 1, "key": other}
load(20, 10, *kinds)
order(**kinds[0], seconds=3600)
load(20, 18, *kinds)
length = int(redis_cli("llen", "celery"))
finish()
need(length == 180, f"the list has {length}")
rows, why = tell()
waiting = sum(row["waiting"] for row in rows if "billing" in row["tiers"])
verdict(
    why["state"] == "backlog" and waiting >= 0.7 * length,
    f"a backlog of {length}",
    f"{why['state']}, with {waiting} waiting",
)
