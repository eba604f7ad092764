"""A threaded server that does what each request's X-Plan header says: lock, sleep, compute, call,
enqueue, and answer.
"""

import contextlib
import json
import os
import socket
import sys
import threading
import time


def call(address, path, plan):
    try:
        with socket.create_connection((address, 8000), 20) as link:
            link.sendall(
                f"GET {path} HTTP/1.1\r\nHost: a\r\nX-Plan: {json.dumps(plan)}\r\n\r\n".encode()
            )
            return int(link.recv(4096).split()[1])
    except (OSError, IndexError):
        return 502


def put(queue, jobs):
    import redis

    own.broker = getattr(own, "broker", None) or redis.Redis("10.9.0.32")
    for job in jobs:
        own.broker.lpush(queue, json.dumps(job | {"id": os.urandom(16).hex(), "made": time.time()}))


def render(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        sum(range(5000))


def serve(link):
    with link:
        while head := link.recv(8192):
            plan = json.loads(head.partition(b"X-Plan: ")[2].partition(b"\r\n")[0] or "{}")
            with mutex if plan.get("lock") else contextlib.nullcontext():
                time.sleep(plan.get("sleep", 0))
                render(plan.get("compute", 0))
                if "put" in plan:
                    put(*plan["put"])
                status = max([200, *(call(*one) for one in plan.get("calls", []))])
            link.sendall(
                b"HTTP/1.1 %d X\r\nContent-Length: 2\r\n\r\nok" % plan.get("status", status)
            )


def work():
    while True:
        try:
            serve(server.accept()[0])
        except OSError:
            pass


own, mutex = threading.local(), threading.Lock()
server = socket.create_server(("", int(sys.argv[1])), backlog=1024)
for _ in range(64):
    threading.Thread(target=work).start()
