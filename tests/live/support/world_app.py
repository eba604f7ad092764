"""The traced application, its untraced client, and an OTLP receiver.

app.py serve IP one host; each request carries the plan of what it does app.py work IP LOG a worker,
which runs and logs the jobs that requests put into a Redis list, or with QUEUE=stream into a Redis
stream app.py load LOG SECONDS SEED RATE SHAPE NAME=IP.. the client, which logs each request; SHAPE
is calm, uneven, long, tail, or a number: calm, but the first tier takes 40 ms more after so many
seconds app.py receive LOG PORT FLAKY logs each span; FLAKY is the share of posts that get 503
"""

import http.server
import json
import os
import queue
import random
import socket
import sys
import threading
import time

PORT, idle, STREAM = 8080, {}, os.environ.get("QUEUE") == "stream"


def head(line):
    data = b""
    while b"\r\n\r\n" not in data:
        if not (more := line.recv(9999)):
            return None
        data += more
    return data.decode()


def call(me, plan, trace):
    """A plan is [ip, path, status, sleep before, sleep after, a new connection?, [plans of calls],
    a job or None].
    """
    pool = idle.setdefault(plan[0], [])
    try:
        line = None if plan[5] else pool.pop()
    except IndexError:
        line = None
    line = line or socket.create_connection((plan[0], PORT), source_address=(me, 0))
    text = (
        f"GET {plan[1]} HTTP/1.1\r\nHost: a\r\ntraceparent: 00-{trace}-{trace[:16]}-01\r\nPlan:"
        f" {json.dumps(plan)}\r\n\r\n".encode()
    )
    client, start = "%s:%d" % line.getsockname(), time.time_ns()
    line.sendall(text)
    status, end = int(head(line)[9:12]), time.time_ns()
    line.close() if plan[5] else pool.append(line)
    return dict(client=client, start=start, end=end, status=status)


def redis(line, *words):
    line.sendall(
        b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w.encode()) for w in words)
    )
    return line.recv(9999).decode().split("\r\n")


def work(me, path):
    book = open(path, "a", buffering=1)

    def loop():
        line = socket.create_connection(("10.77.0.1", 6379))
        while True:
            reply = redis(
                line,
                *(
                    "XREADGROUP GROUP all one COUNT 1 BLOCK 1000 STREAMS orders >".split()
                    if STREAM
                    else ["BRPOP", "orders", "1"]
                ),
            )
            if len(reply) < 5:
                continue
            start, job = time.time_ns(), json.loads(reply[-2])
            time.sleep(0.003)
            call(me, job["plan"], job["trace"])
            if STREAM:
                redis(line, "XACK", "orders", "all", reply[7])
            book.write(json.dumps(dict(job, start=start, end=time.time_ns())) + "\n")

    if STREAM:
        redis(
            socket.create_connection(("10.77.0.1", 6379)),
            *"XGROUP CREATE orders all $ MKSTREAM".split(),
        )
    for _ in range(4):
        threading.Thread(target=loop).start()
    print("ready", flush=True)


def serve(me):
    def answer(peer):
        with peer:
            while text := head(peer):
                fields = dict(row.split(": ", 1) for row in text.split("\r\n")[1:] if row)
                _, _, status, before, after, _, calls, job = json.loads(fields["Plan"])
                if before:
                    time.sleep(before)
                for plan in calls:
                    call(me, plan, fields["traceparent"][3:35])
                if job:
                    try:
                        line = idle.setdefault("broker", []).pop()
                    except IndexError:
                        line = socket.create_connection(("10.77.0.1", 6379))
                    redis(
                        line,
                        *["XADD", "orders", "*", "job"] if STREAM else ["LPUSH", "orders"],
                        json.dumps(
                            dict(job, producer=fields["traceparent"][3:35], put=time.time_ns())
                        ),
                    )
                    idle["broker"].append(line)
                if after:
                    time.sleep(after)
                peer.sendall(b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % status)

    server = socket.create_server((me, PORT), backlog=999)
    print("ready", flush=True)
    while True:
        threading.Thread(target=answer, args=(server.accept()[0],), daemon=True).start()


def load(path, seconds, seed, rate, shape, *hosts):
    dice, book, lock, jobs, hosts = (
        random.Random(seed),
        open(path, "a", buffering=1),
        threading.Lock(),
        queue.Queue(),
        dict(h.split("=") for h in hosts),
    )

    def work():
        while True:
            plan, trace, names = jobs.get()
            seen = call("172.31.9.9", plan, trace)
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
            if shape not in ("uneven", "long")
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
            job() if depth == 0 and workers and dice.random() < 0.2 else None,
        ]

    workers = [h for h in hosts if h.startswith("worker")]

    def job():
        return dict(
            trace="%032x" % dice.getrandbits(128),
            host=tiers[-1][0],
            plan=[hosts[tiers[-1][0]], "/jobs", 200, 0.002, 0, False, [], None],
        )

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
                    (
                        dice.uniform(3, 14)
                        if luck < 0.004
                        else dice.uniform(0.3, 3)
                        if luck < 0.03
                        else dice.uniform(0, 0.02)
                    ),
                    3,
                )
            }
        if shape == "tail":
            naps = {(0, 1): 5}
        if shape.isdigit():
            naps = {
                (len(tiers) - 1, 0): 0.08,
                (0, 0): 0.04 * (time.time() > end - float(seconds) + int(shape)),
            }
        if shape == "long" and dice.random() < 0.08 and end - time.time() > 5:
            naps = {
                (dice.randrange(3), dice.randrange(2)): round(
                    dice.uniform(1, min(100, end - time.time())), 3
                )
            }
        names = []
        jobs.put((make(0, names, status, naps), "%032x" % dice.getrandbits(128), names))
        time.sleep(
            min(dice.expovariate(float(rate) * pace), 2) if shape == "uneven" else 1 / float(rate)
        )
    jobs.join()


def fields(data):
    at = 0

    def varint():
        nonlocal at
        value = shift = 0
        while True:
            byte, at = data[at], at + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    while at < len(data):
        tag = varint()
        if tag & 7 == 0:
            yield tag >> 3, varint()
            continue
        size = varint() if tag & 7 == 2 else 8 if tag & 7 == 1 else 4
        at += size
        yield tag >> 3, data[at - size : at]


def receive(path, port, flaky):
    book = open(path, "a", buffering=1)

    def text(data, key):
        at = data.find(key + b"\x12")
        return data[(at := at + len(key) + 4) : at + data[at - 1]].decode() if at >= 0 else None

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(s, *_):
            pass

        def do_POST(s):
            body, refused, spans = (
                s.rfile.read(int(s.headers["Content-Length"])),
                random.random() < float(flaky),
                [],
            )
            for _, resource in () if refused else fields(body):
                for scope in (value for number, value in fields(resource) if number == 2):
                    for one in (value for number, value in fields(scope) if number == 2):
                        f = {}
                        for number, value in fields(one):
                            if number > 8:
                                break
                            f[number] = value
                        # trace, span, server?, host, provisional?, the request's id if a root, its
                        # doubts, duration
                        spans.append(
                            [
                                f[1].hex(),
                                f[2].hex(),
                                f.get(6) == 2,
                                text(resource, b"host.name"),
                                b"stitch.provisional" in one,
                                text(one, b"stitch.request.id"),
                                text(one, b"stitch.doubts"),
                                int.from_bytes(f[8], "little") - int.from_bytes(f[7], "little"),
                            ]
                        )
            book.write(json.dumps({"t": time.time_ns(), "spans": spans}) + "\n")
            s.send_response(503 if refused else 200)
            s.send_header("Content-Length", "0")
            s.end_headers()

    server = http.server.HTTPServer(("127.0.0.1", int(port)), Handler)
    print("ready", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    {"serve": serve, "work": work, "load": load, "receive": receive}[sys.argv[1]](*sys.argv[2:])
