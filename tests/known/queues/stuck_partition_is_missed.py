"""Two Kafka consumers of one tier have a partition each, and one hangs. Its records wait, and that
is a backlog.

CONTROL=1: there is only the partition that hangs.
"""

import time

from tests.live.support.brokers import (
    drain,
    finish,
    kafka,
    load,
    order,
    sent,
    shop,
    tell,
    truth,
    worker,
)
from tests.live.support.recorded import CONTROL, need, verdict

WORKER = """import kafka
client = kafka.KafkaConsumer(bootstrap_servers=ARGS[0], api_version=(2, 1), fetch_max_wait_ms=20, auto_offset_reset="earliest")
client.assign([kafka.TopicPartition("orders", int(ARGS[1]))])
client.poll(500)
ready()
for record in client:
    work(record.value)"""  # noqa: E501
broker, parts = kafka(), [0] if CONTROL else [0, 1]
for part in parts:
    worker(f"settler-{part + 1}", WORKER, broker, part)
shop(
    """import kafka
client = kafka.KafkaProducer(bootstrap_servers=ARGS[0], api_version=(2, 1))
put = lambda order: client.send("orders", message(order), partition=order["part"]).get(30)""",
    broker,
)
kinds = [{"part": part} for part in parts]
load(8 * len(parts), 10, *kinds)
drain()
order(part=0, seconds=3600)
time.sleep(0.5)
load(8 * len(parts), 20, *kinds)
finish()
left = sent() - 1 - len(truth("ran"))
need(160 <= left <= 165, f"{left} are left")
rows, why = tell()
waiting = sum(row["waiting"] for row in rows)
verdict(
    why["state"] == "backlog" and waiting >= 0.7 * left,
    f"a backlog of {left}",
    f"{why['state']}, with {waiting} waiting",
)
