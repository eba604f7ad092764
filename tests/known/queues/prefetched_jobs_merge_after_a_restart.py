"""A worker's recorder starts amid a backlog, as after a collector's restart. The RabbitMQ consumer
has a prefetch of 50, and acknowledges each job. A job has one call of 50 ms. None may have other
jobs' calls and time with no doubt.

CONTROL=1: the recorder starts before the backlog.
"""

from tests.live.support.brokers import (
    bank,
    channel,
    count,
    drain,
    finish,
    host,
    listed,
    load,
    port_of,
    program,
    rabbitmq,
    runs_of,
    sent,
    shop,
    tell,
    truth,
)
from tests.live.support.recorded import CONTROL, need, spawn, until, verdict

rabbitmq()
bank()
channel().queue_declare("orders")
consumer = spawn(
    program(
        "worker",
        """
line = channel()
line.basic_qos(prefetch_count=50)
line.basic_consume("orders", lambda _, method, __, body: (work(body), line.basic_ack(method.delivery_tag)))
ready()
line.start_consuming()""",  # noqa: E501
    ),
    "worker",
)
until(lambda: truth("ready"), 60, "the worker")
shop("line = channel()\nput = lambda order: line.basic_publish('', 'orders', message(order))")
if CONTROL:
    host("worker-1", [], flags=[f"--pid={consumer.pid}"])
load(100, 5, {"bank": 1, "seconds": 0.05})
if not CONTROL:
    host("worker-1", [], flags=[f"--pid={consumer.pid}"])
need(CONTROL or len(truth("ran")) < sent() - 150, "the backlog was over too soon")
drain()
finish()
tell()
jobs, asked = listed()
ran = truth("ran")
by_port = {one["port"]: one["n"] for one in ran}
wrong = []
for job in jobs:
    own = [by_port[port_of(hop)] for hop in job["hops"] if hop["tier"] == "bank"]
    if job["certainty"] != "doubtful" and (
        len(own) > 1 or own and job["producer"] and job["producer"] != asked[own[0]]["id"]
    ):
        wrong.append(
            f"{job['certainty']}, {job['latency_ns'] / 1e9:.2f} s, {len(own)} calls, producer"
            f" {job['producer_evidence']}"
        )
print("doubtful:", count((len(runs_of(job)), job["doubts"]) for job in jobs if job["doubts"]))
verdict(
    not wrong,
    "each job has only its own call, or a doubt",
    f"{len(wrong)} of {len(jobs)} do not: {wrong[:3]}",
)
