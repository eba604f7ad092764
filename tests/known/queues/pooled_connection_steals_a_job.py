"""The cause of missing producers on RabbitMQ, with no load. A shop with a thread for each request
calls Celery's delay(). One request opens the pool's connection, publishes, and works on for 2 s.
Meanwhile a second publishes on that connection. The second request came before the first one
published, in half of the pairs. Each job's producer is its own request.

CONTROL=1: an earlier request has opened the connection.
"""

import threading
import time

from tests.live.support.brokers import (
    bank,
    celery,
    drain,
    finish,
    listed,
    order,
    rabbitmq,
    runs_of,
    sent,
    shop,
)
from tests.live.support.recorded import CONTROL, await_port, log_of, need, verdict

rabbitmq()
bank()
celery("amqp://127.0.0.1", "settle = app.task(name='settle')(work)", "-c 2")
ports = range(8010, 8014)
front = shop(
    """import tasks
def put(order):
    if "before" not in order:
        tasks.app.current_task  # Celery tells threads apart by their greenlets, which the collector reads.
        return work(order | {"bank": 1, "step": 1, "seconds": 0.1})
    time.sleep(order["before"])
    tasks.settle.delay(order)
    time.sleep(order["after"])
for port in ARGS:
    if os.fork() == 0:
        serve(int(port), put, threads=True)""",  # noqa: E501
    *ports,
)
for port in ports:
    await_port(port)
order(bank=1, before=0, after=0)
drain()
# Requests that only call the bank, a few at a time, so that the collector knows the shop's threads.
for port in ports:
    for _ in range(24):
        threading.Thread(target=order, args=[port]).start()
        time.sleep(0.04)
time.sleep(1)
need(
    log_of(front).count("by its tasks") == len(ports),
    "the collector does not read the shop's greenlets",
)
firsts = []
for port in ports:
    if CONTROL:
        order(port, bank=1, before=0, after=0)
    firsts.append(sent() + 1)
    first = threading.Thread(
        target=order, args=[port], kwargs={"bank": 1, "before": 0.3, "after": 2}
    )
    first.start()
    early = port % 2
    time.sleep(0.1 if early else 1.6)
    order(port, bank=1, before=1.5 if early else 0, after=0)
    first.join()
drain()
finish()
jobs, asked = listed()
numbers = {request["id"]: n for n, request in asked.items()}
found = {one["n"]: job for job in jobs for one in runs_of(job)}
need(set(firsts) <= set(found), "jobs are missing")
wrong = [n for n in firsts if numbers.get(found[n]["producer"]) != n]
for n in wrong:
    job = found[n]
    other = asked.get(numbers.get(job["producer"]), {})
    print(
        f"order {n}: the producer is order"
        f" {numbers.get(job['producer'])} ({other.get('certainty')}),"
        f" {job['producer_evidence'] or job['producer_missing']}; its own request is"
        f" {asked[n]['certainty']}"
    )
verdict(
    not wrong, f"{len(firsts)} first requests are their jobs' producers", f"{len(wrong)} are not"
)
