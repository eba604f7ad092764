"""A kafka-python consumer hands each record to a ThreadPoolExecutor. Five jobs of 20 ms come each
second, and begin at once. So all are jobs, and there is no backlog. The cause is that of
pika_threads_make_a_backlog.py.

CONTROL=1: the consumer's thread runs them.
"""

from tests.live.support.brokers import (
    bank,
    drain,
    finish,
    kafka,
    listed,
    load,
    sent,
    shop,
    tell,
    worker,
)
from tests.live.support.recorded import verdict

broker = kafka()
bank()
worker(
    "settler-1",
    """import kafka
from concurrent.futures import ThreadPoolExecutor
client = kafka.KafkaConsumer(bootstrap_servers=ARGS[0], api_version=(2, 1), fetch_max_wait_ms=20, auto_offset_reset="earliest")
client.assign([kafka.TopicPartition("orders", 0)])
client.poll(500)
pool = ThreadPoolExecutor(3)
ready()
for record in client:
    work(record.value) if CONTROL else pool.submit(work, record.value)""",  # noqa: E501
    broker,
)
shop(
    """import kafka
client = kafka.KafkaProducer(bootstrap_servers=ARGS[0], api_version=(2, 1))
put = lambda order: client.send("orders", message(order), partition=0).get(30)""",
    broker,
)
load(5, 20, {"bank": 1, "seconds": 0.02})
drain(seconds=3)
finish()
rows, why = tell()
jobs, _ = listed()
got = f"{why['state']}, with {sum(row['waiting'] for row in rows)} waiting and {len(jobs)} jobs"
verdict(
    why["state"] != "backlog" and len(jobs) >= sent() - 2, f"{sent()} jobs, and no backlog", got
)
