"""The shop delays each job by a second in RabbitMQ's usual way: a queue with a TTL, whose dead
letters go to the worker's queue. Both ends are traced and every job runs. So none is `not_taken`,
and no enqueue is `not_seen` or `too_old`.

CONTROL=1: the shop publishes to the worker's queue.
"""

import time

from tests.live.support.brokers import (
    ask,
    channel,
    count,
    drain,
    finish,
    listed,
    load,
    rabbitmq,
    sent,
    shop,
    tell,
    worker,
)
from tests.live.support.recorded import need, verdict

rabbitmq()
admin = channel()
admin.queue_declare("orders")
admin.queue_declare(
    "later",
    arguments={
        "x-dead-letter-exchange": "",
        "x-dead-letter-routing-key": "orders",
        "x-message-ttl": 1000,
    },
)
worker(
    "worker-1",
    """
line = channel()
line.basic_consume("orders", lambda _, method, __, body: (work(body), line.basic_ack(method.delivery_tag)))
ready()
line.start_consuming()""",  # noqa: E501
)
shop(
    "line = channel()\nput = lambda order: line.basic_publish('', 'orders' if CONTROL else 'later',"
    " message(order))"
)
load(10, 4)
drain()
time.sleep(2)
finish()
tell()
jobs, asked = listed()
need(len(jobs) >= sent() - 1, f"only {len(jobs)} jobs")
states = [job["state"] for n in range(10, 30) for job in ask("show", asked[n]["id"])[0]["jobs"]]
reasons = [job.get("producer_missing") for job in jobs]
verdict(
    "not_taken" not in states and reasons.count("not_seen") + reasons.count("too_old") == 0,
    f"all {sent()} ran, and have a producer",
    f"twenty orders are {count(states)}, and producer_missing is {count(reasons)}",
)
