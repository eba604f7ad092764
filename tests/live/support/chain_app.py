"""A traced application of up to three tiers, and its untraced client.

chain_app.py serve IP: one host. Each request carries the plan of what it does. chain_app.py
load LOG SECONDS SEED RATE calm|uneven NAME=IP..: the client, which logs each request.
"""

import json
import queue
import random
import socket
import sys
import threading
import time


PORT, idle = 8080, {}


def head(line):
    data = b""
    while b"\r\n\r\n" not in data:
        if not (more := line.recv(9999)):
            return None
        data += more
    return data.decode()


def call(me, plan, trace):
    """A plan is [ip, path, status, sleep before, sleep after, a new connection?, [plans]]."""
    pool = idle.setdefault(plan[0], [])
    try:
        line = None if plan[5] else pool.pop()
    except IndexError:
        line = None
    line = line or socket.create_connection((plan[0], PORT), source_address=(me, 0))
    headers = f"traceparent: 00-{trace}-{trace[:16]}-01\r\nPlan: {json.dumps(plan)}"
    text = f"GET {plan[1]} HTTP/1.1\r\nHost: a\r\n{headers}\r\n\r\n".encode()
    client, start = "%s:%d" % line.getsockname(), time.time_ns()
    line.sendall(text)
    status, end = int(head(line)[9:12]), time.time_ns()
    line.close() if plan[5] else pool.append(line)
    return dict(client=client, start=start, end=end, status=status)


def serve(me):
    def answer(peer):
        with peer:
            while text := head(peer):
                fields = dict(row.split(": ", 1) for row in text.split("\r\n")[1:] if row)
                _, _, status, before, after, _, calls = json.loads(fields["Plan"])
                if before:
                    time.sleep(before)
                for plan in calls:
                    call(me, plan, fields["traceparent"][3:35])
                if after:
                    time.sleep(after)
                peer.sendall(b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % status)

    server = socket.create_server((me, PORT), backlog=999)
    print("ready", flush=True)
    while True:
        threading.Thread(target=answer, args=(server.accept()[0],), daemon=True).start()


def load(path, seconds, seed, rate, shape, *hosts):
    dice, book = random.Random(seed), open(path, "a", buffering=1)
    lock, jobs, hosts = threading.Lock(), queue.Queue(), dict(h.split("=") for h in hosts)

    def work():
        while True:
            plan, trace, names = jobs.get()
            seen = call("127.0.9.9", plan, trace)
            with lock:
                book.write(
                    json.dumps(dict(seen, trace=trace, hosts=names, path=plan[1], plan=plan)) + "\n"
                )
            jobs.task_done()

    for _ in range(150):
        threading.Thread(target=work, daemon=True).start()
    tiers = [
        group
        for tier in ("web", "api", "db")
        if (group := [h for h in hosts if h.startswith(tier)])
    ]

    def make(depth, names, status, naps):
        names.append(host := dice.choice(tiers[depth]))
        count = (
            0
            if depth + 1 == len(tiers)
            else 1
            if shape == "calm"
            else dice.choice([0, 1, 1, 1, 1, 2])
        )
        return [
            hosts[host],
            dice.choice(["/orders", "/users", "/search"]),
            status,
            naps.pop((depth, 0), 0),
            naps.pop((depth, 1), 0),
            dice.random() < 0.15,
            [make(depth + 1, names, status, naps) for _ in range(count)],
        ]

    end, change, pace = time.time() + float(seconds), 0, 1
    while time.time() < end:
        status, naps = 200, {(len(tiers) - 1, 0): 0.02}
        if shape == "uneven":
            if time.time() > change:
                change, pace = time.time() + dice.uniform(1, 8), dice.choice(
                    [0.02, 0.3, 1, 1, 1, 3]
                )
            status, luck = dice.choice([200] * 40 + [500, 403]), dice.random()
            naps = {
                (dice.randrange(3), dice.randrange(2)): round(
                    dice.uniform(3, 14)
                    if luck < 0.004
                    else dice.uniform(0.3, 3)
                    if luck < 0.03
                    else dice.uniform(0, 0.02),
                    3,
                )
            }
        names = []
        jobs.put((make(0, names, status, naps), "%032x" % dice.getrandbits(128), names))
        time.sleep(
            min(dice.expovariate(float(rate) * pace), 2) if shape == "uneven" else 1 / float(rate)
        )
    jobs.join()


if __name__ == "__main__":
    {"serve": serve, "load": load}[sys.argv[1]](*sys.argv[2:])
