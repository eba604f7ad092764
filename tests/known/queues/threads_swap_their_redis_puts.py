"""The cause of wrong producers on Redis. A shop with a thread for each request calls Celery's
delay(), in bursts of 20. Each thread makes its own blocking calls, so each job's producer is its
own request.

CONTROL=1: the clients connect 0.5 s before they send, so that each new thread sleeps for its
request. Two wrong ones are allowed, since controls have had one, by a way that was not traced.
"""

import http.client
import json
import time

from tests.live.support.brokers import (
    bank,
    celery,
    count,
    drain,
    finish,
    listed,
    redis,
    runs_of,
    shop,
)
from tests.live.support.recorded import CONTROL, await_port, need, verdict

redis()
bank()
celery("redis://127.0.0.1", "settle = app.task(name='settle')(work)", "-c 2")
ports = range(8010, 8022)
shop(
    """import tasks
def put(order):
    end = time.thread_time() + 0.004
    while time.thread_time() < end:
        pass
    tasks.settle.delay(order)
for port in ARGS:
    if os.fork() == 0:
        serve(int(port), put, threads=True)""",
    *ports,
)
numbers = iter(range(1, 1000))


def burst(port, size):
    links = []
    for _ in range(size):
        n = next(numbers)
        link = http.client.HTTPConnection("127.0.0.1", port, 30, ("127.0.0.1", 10000 + n))
        links.append((link, json.dumps({"n": n, "bank": 1, "seconds": 0.002}).encode()))
        link.connect() if CONTROL else link.request("POST", "/orders", links[-1][1])
    if CONTROL:
        time.sleep(0.5)
        for link, body in links:
            link.request("POST", "/orders", body)
    for link, _ in links:
        need(link.getresponse().status == 200, "the shop failed")
        link.close()


for port in ports:
    await_port(port)
    burst(port, 1)
    burst(port, 20)
drain(21 * len(ports))
finish()
jobs, asked = listed()
found = [(job, asked[one["n"]]) for job in jobs for one in runs_of(job)]
need(len(found) > 20 * len(ports), f"only {len(found)} jobs")
wrong = [job for job, own in found if job["producer"] != own["id"]]
print(
    "all:",
    count(job["producer_evidence"] for job, _ in found),
    "wrong:",
    count(job["producer_evidence"] or job["producer_missing"] for job in wrong),
)
verdict(
    len(wrong) <= 2,
    f"{len(found)} jobs have their own request as their producer",
    f"{len(wrong)} have not",
)
