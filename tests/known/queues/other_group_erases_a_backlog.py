"""Two groups read one Redis stream. Billing's worker hangs, while the mailer's reads keep timing
out. Billing's messages wait, and that is a backlog.

CONTROL=1: the mailer blocks with no time limit, so that none of its reads is empty.
"""

from tests.live.support.brokers import finish, load, order, redis, redis_cli, shop, tell, worker
from tests.live.support.recorded import CONTROL, need, verdict

WORKER = """import redis
client, group = redis.Redis(), ARGS[0]
client.xgroup_create("events", group, "0", mkstream=True)
ready()
while True:
    for _, entries in client.xreadgroup(group, "one", {"events": ">"}, count=1, block=int(ARGS[1])):
        for name, fields in entries:
            if work(fields[b"order"], group=group).get("hang") == group:
                time.sleep(3600)
            client.xack("events", group, name)"""
redis()
worker("billing-1", WORKER, "billing", 1000)
worker("mailer-1", WORKER, "mailer", 0 if CONTROL else 100)
shop(
    "import redis\nclient = redis.Redis()\nput = lambda order: client.xadd('events', {'order':"
    " message(order)})"
)
load(4, 10)
order(hang="billing")
load(4, 18)
lag = int(redis_cli("xinfo", "groups", "events").partition("lag\n")[2].split()[0])
finish()
need(lag == 72, f"the broker's lag is {lag}")
rows, why = tell()
waiting = sum(row["waiting"] for row in rows if row["tier"] == "billing")
verdict(
    why["state"] == "backlog" and waiting >= 0.7 * lag,
    f"a backlog of {lag}",
    f"{why['state']}, with {waiting} waiting",
)
