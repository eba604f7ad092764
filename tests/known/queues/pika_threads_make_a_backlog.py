"""A pika consumer starts a thread for each message, and acknowledges by add_callback_threadsafe, as
pika's own example does. Five jobs of 20 ms come each second and begin at once. So all are jobs, and
there is no backlog.

Each job must also have its call to the bank, or a doubt. HOW=pool hands them to a
ThreadPoolExecutor. CONTROL=1: the callback runs the job itself.
"""

import os

from tests.live.support.brokers import (
    ask,
    bank,
    channel,
    count,
    drain,
    finish,
    listed,
    load,
    rabbitmq,
    runs_of,
    sent,
    shop,
    tell,
    worker,
)
from tests.live.support.recorded import need, verdict

POOL = os.environ.get("HOW") == "pool"
rabbitmq()
bank()
admin = channel()
admin.queue_declare("orders")
worker(
    "worker-1",
    """from concurrent.futures import ThreadPoolExecutor
line, pool = channel(), ThreadPoolExecutor(3)
def run(tag, body):
    work(body)
    line.connection.add_callback_threadsafe(lambda: line.basic_ack(tag))
def handle(_, method, __, body):
    if CONTROL:
        work(body)
        line.basic_ack(method.delivery_tag)
    elif ARGS[0] == "True":
        pool.submit(run, method.delivery_tag, body)
    else:
        threading.Thread(target=run, args=(method.delivery_tag, body)).start()
line.basic_qos(prefetch_count=3)
line.basic_consume("orders", handle)
ready()
line.start_consuming()""",
    POOL,
)
shop("line = channel()\nput = lambda order: line.basic_publish('', 'orders', message(order))")
load(5, 20, {"bank": 1, "seconds": 0.02})
drain(seconds=3)
need(admin.queue_declare("orders", passive=True).method.message_count == 0, "messages wait")
finish()
rows, why = tell()
jobs, asked = listed()
states = [job["state"] for n in range(50, 60) for job in ask("show", asked[n]["id"])[0]["jobs"]]
bare = [job for job in jobs if len(runs_of(job)) != 1 and job["certainty"] != "doubtful"]
print(
    "ten orders:",
    count(states),
    "; calls and certainty of the jobs:",
    count((len(runs_of(job)), job["certainty"]) for job in jobs),
)
right = (
    why["state"] != "backlog"
    and len(jobs) >= sent() - 2
    and "not_taken" not in states
    and len(bare) <= 2
)
got = (
    f"{why['state']}, with {sum(row['waiting'] for row in rows)} waiting; {len(jobs)} jobs, of"
    f" which {len(bare)} lack their call and have no doubt"
)
verdict(right, f"{sent()} jobs with their calls, and no backlog", got)
