"""Workers on a Redis list. They are stopped while a file exists, and their host stays up and
traced.
"""

import json
import os
import signal
import sys
import time

import redis

queue, processes, stop = sys.argv[1], int(sys.argv[2]), sys.argv[3]


def work():
    broker = redis.Redis("10.9.0.32")
    while True:
        if taken := broker.brpop(queue, 1):
            job, began = json.loads(taken[1]), time.time()
            time.sleep(job.get("sleep", 0.01))
            with open("jobs.jsonl", "a") as file:
                file.write(
                    json.dumps({"made": job["made"], "began": began, "ended": time.time()}) + "\n"
                )


children = []
while True:
    if os.path.exists(stop):
        while children:
            os.kill(children[-1], signal.SIGTERM)
            os.waitpid(children.pop(), 0)
    while not os.path.exists(stop) and len(children) < processes:
        children.append(os.fork() or work())
    time.sleep(0.2)
