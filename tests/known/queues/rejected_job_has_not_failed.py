"""Stock Celery on RabbitMQ, with acks_late. Every other task raises Reject, so its message gets
basic.reject. Those jobs have failed. The dead-letter queue has the broker's count of them.

CONTROL=1: `-P solo`, where the thread that runs a task also rejects it.
"""

import time

from tests.live.support.brokers import (
    bank,
    celery,
    channel,
    count,
    drain,
    finish,
    listed,
    load,
    rabbitmq,
    runs_of,
    shop,
    tell,
    truth,
)
from tests.live.support.recorded import CONTROL, need, verdict

rabbitmq()
bank()
admin = channel()
admin.queue_declare("dead")
dead = {"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}
tasks = f"""import kombu
app.conf.task_queues = [kombu.Queue("orders", queue_arguments={dead})]
@app.task(name="settle", acks_late=True)
def settle(order):
    if work(order)["bad"]:
        raise celery.exceptions.Reject("bad", requeue=False)"""
celery("amqp://127.0.0.1", tasks, "-P solo" if CONTROL else "-c 2")
shop("import tasks\nput = lambda order: tasks.settle.delay(order)")
good = {"bank": 1, "seconds": 0.02, "bad": False}
load(8, 8, good)
load(8, 10, good, good | {"bad": True})
drain()
time.sleep(3)
rejected = admin.queue_declare("dead", passive=True).method.message_count
finish()
need(rejected == 40, f"the broker has {rejected} dead letters")
tell()
jobs, _ = listed()
failed = sum(bool(job.get("failed")) for job in jobs)
bad = {put["n"] for put in truth("put") if put["bad"]}
print(
    "the rejected jobs:",
    count(
        (job["certainty"], job["hops"][0]["outcome"])
        for job in jobs
        if {one["n"] for one in runs_of(job)} & bad
    ),
)
verdict(abs(failed - rejected) <= 2, f"{rejected} failed jobs", f"{failed} of {len(jobs)}")
