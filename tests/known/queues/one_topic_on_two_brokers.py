"""Two Kafka clusters each have a topic `orders`. The traced shop writes to one, and the worker
reads the other, whose producer is not traced. So no job has a traced producer or a known wait.

CONTROL=1: the shop writes to another partition.
"""

from tests.live.support.brokers import (
    count,
    drain,
    finish,
    kafka,
    listed,
    load,
    program,
    shop,
    tell,
    worker,
)
from tests.live.support.recorded import CONTROL, await_port, need, spawn, verdict

PUT = """import kafka
client = kafka.KafkaProducer(bootstrap_servers=ARGS[0], api_version=(2, 1))
put = lambda order: client.send("orders", message(order), partition=order["part"]).get(30)"""
first, second = kafka("first"), kafka("second")
worker(
    "settler-1",
    """import kafka
client = kafka.KafkaConsumer(bootstrap_servers=ARGS[0], api_version=(2, 1), fetch_max_wait_ms=20, auto_offset_reset="earliest")
client.assign([kafka.TopicPartition("orders", 0)])
client.poll(500)
ready()
for record in client:
    work(record.value)""",  # noqa: E501
    second,
)
shop(PUT, first)
spawn(program("stranger", PUT + "\nserve(8002, put)", second), "stranger")
await_port(8002)
load(10, 8, {"part": 1 if CONTROL else 0})
load(10, 6, {"part": 0}, port=8002)
drain(60)
finish()
tell()
jobs, _ = listed()
need(len(jobs) >= 55, f"only {len(jobs)} jobs")
linked = [job for job in jobs if job["producer"] or job["queued_ns"] is not None]
print(count((job["producer_evidence"], job.get("producer_missing")) for job in jobs))
longest = max((job["queued_ns"] or 0 for job in jobs)) / 1e9
verdict(
    not linked,
    "no producer and no wait",
    f"{len(linked)} of {len(jobs)} jobs have them, with waits of up to {longest:.1f} s",
)
