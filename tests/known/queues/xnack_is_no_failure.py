"""A worker on Redis 8.8 rejects every tenth message with XNACK, gets it again by XREADGROUP ..
CLAIM, and ends it with XACKDEL. A rejected job has failed, and its next run is `redelivered`
(docs/queues.md#jobs).

It needs `micromamba create -p DIR -c conda-forge python=3.12 python-confluent-kafka=2.14
redis-server=8.8`, and QUEUES_ENV=DIR.

CONTROL=1: it rejects none, and uses XACK.
"""

from tests.live.support.brokers import (
    drain,
    finish,
    listed,
    load,
    redis,
    sent,
    shop,
    tell,
    tool,
    truth,
    worker,
)
from tests.live.support.recorded import CONTROL, need, verdict

redis(tool("bin/redis-server"))
worker(
    "worker-1",
    """import redis
client, seen = redis.Redis(), set()
client.response_callbacks.pop("XREADGROUP")
client.xgroup_create("events", "billing", "0", mkstream=True)
ready()
while True:
    read = "XREADGROUP GROUP billing one COUNT 1 BLOCK 1000 CLAIM 2000 STREAMS events >"
    for _, entries in client.execute_command(*read.split()) or []:
        for name, fields, *_ in entries:
            if work(fields[1])["n"] % 10 == 0 and name not in seen and not CONTROL:
                seen.add(name)
                log("rejected")
                client.execute_command("XNACK", "events", "billing", "FAIL", "IDS", 1, name)
            elif CONTROL:
                client.xack("events", "billing", name)
            else:
                client.execute_command("XACKDEL", "events", "billing", "IDS", 1, name)""",
)
shop(
    "import redis\nclient = redis.Redis()\nput = lambda order: client.xadd('events', {'order':"
    " message(order)})"
)
load(10, 10)
rejected = 0 if CONTROL else 10
drain(sent() + rejected, 15)
finish()
need(len(truth("rejected")) == rejected, "not all were rejected")
tell()
jobs, _ = listed()
failed, again = (sum(bool(job.get(key)) for job in jobs) for key in ("failed", "redelivered"))
verdict(
    failed == again == rejected,
    f"{rejected} failed and {rejected} redelivered",
    f"{failed} and {again}, of {len(jobs)} jobs",
)
