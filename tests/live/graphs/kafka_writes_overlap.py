"""Writes to Kafka overlap on one connection, beside a consumer's polls and heartbeats.

Each write must take the broker's 50 ms, and no poll is a request. The broker is librdkafka's mock.
"""

import sys

from tests.live.support.graphs import Rig, median
from tests.live.support.script import LIVE, out, until, verdict
from tests.live.support.stores import COUNT, run_shop

BROKER = """import confluent_kafka, time
host = confluent_kafka.Producer({"test.mock.num.brokers": 1, "test.mock.broker.rtt": 50})
print(host.list_topics("orders").brokers[1].port, flush=True)
time.sleep(600)
"""
SHOP = """import confluent_kafka, threading, time
place = {"bootstrap.servers": "127.0.0.1:%s"}
reader = confluent_kafka.Consumer(place | {"group.id": "mail", "heartbeat.interval.ms": 500})
reader.subscribe(["orders"])
threading.Thread(target=lambda: list(iter(lambda: reader.poll(1), 0)), daemon=True).start()
sender = confluent_kafka.Producer(place | {"linger.ms": 0, "batch.num.messages": 1})
sender.list_topics("orders")
def use(number):
    time.sleep(number %% 4 / 100)
    done = threading.Event()
    sender.produce("orders", b"an order", partition=0, on_delivery=lambda *_: done.set())
    done.wait()
threading.Thread(target=lambda: list(iter(lambda: sender.poll(1), None)), daemon=True).start()
"""

rig = Rig()
if LIVE:
    rig.host("kafka", [sys.executable, "-c", BROKER])
    run_shop(rig, SHOP % until(lambda: out(rig.hosts[0]).strip(), 30, "the broker"))
found = rig.requests()
hops = [hop for request in rig.ask("requests", "--origin=all") for hop in request["hops"]]
took = [
    (hop["end_mono_ns"] - hop["start_mono_ns"]) / 1e6
    for hop in hops
    if hop["tier"] == "kafka" and hop.get("failed") is False
]
verdict(
    len(found) == len(took) == COUNT and min(took) > 49 and median(took) < 75,
    f"{len(found)} listed, {len(took)} writes of {min(took, default=0):.0f} ms or more",
)
