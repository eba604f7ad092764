"""Stock `celery -P threads -c 3` on RabbitMQ runs five tasks of 20 ms a second, so its pool is
never busy. Each task is one job, and waits for milliseconds.

CONTROL=1: the default pool of processes.
"""

from tests.live.support.brokers import (
    bank,
    celery,
    count,
    drain,
    finish,
    listed,
    load,
    order,
    rabbitmq,
    runs_of,
    sent,
    shop,
    tell,
    truth,
)
from tests.live.support.recorded import CONTROL, log_of, need, verdict

rabbitmq()
bank()
pool = celery(
    "amqp://127.0.0.1",
    "settle = app.task(name='settle')(work)",
    "-c 3" + ("" if CONTROL else " -P threads"),
)
shop("import tasks\nput = lambda order: tasks.settle.delay(order)")
order(bank=1)
drain()
load(5, 20, {"bank": 1, "seconds": 0.02})
drain(seconds=3)
finish()
puts = {put["n"]: put["began"] for put in truth("put")}
longest = max(one["began"] - puts[one["n"]] for one in truth("ran") if one["n"] > 1) / 1e9
need(len(truth("ran")) == sent() == log_of(pool).count("succeeded in"), "not each task ran once")
rows, why = tell()
jobs, _ = listed()
told = max(job["queued_ns"] or 0 for job in jobs) / 1e9
print("calls and doubts of the jobs:", count((len(runs_of(job)), job["doubts"]) for job in jobs))
right = len(jobs) <= sent() and rows[0]["started"] <= sent()
verdict(
    right,
    f"{sent()} jobs, with waits of up to {longest:.3f} s",
    f"{len(jobs)} jobs, {rows[0]['started']} begun, and waits of up to {told:.3f} s",
)
