"""What the traced shops, banks and workers have in common. Each logs what it did to truth.jsonl."""

import http.client
import http.server
import json
import os
import sys
import threading  # noqa: F401 (the programs import it from here)
import time
import uuid

CONTROL = bool(os.environ.get("CONTROL"))
ARGS = sys.argv[1:]
now = time.monotonic_ns


def log(event, **more):
    with open(os.environ["SHOP_FOLDER"] + "/truth.jsonl", "a") as file:
        file.write(json.dumps({"event": event, "ns": now(), "pid": os.getpid(), **more}) + "\n")


def ready():
    log("ready")


def message(order):
    return json.dumps({"id": str(uuid.uuid4()), **order}).encode()


def work(order, **more):
    """Takes `seconds`, in a call to the bank if the order has `bank`. The call's port tells the
    run.
    """
    order = order if isinstance(order, dict) else json.loads(order)
    began, port, seconds = now(), None, order.get("seconds", 0.01)
    if order.get("bank"):
        port = 20000 + order["n"] + 2000 * order.get("step", 0)
        bank = http.client.HTTPConnection("127.0.0.1", 8001, source_address=("127.0.0.1", port))
        bank.request("POST", "/charges", json.dumps({"seconds": seconds}).encode())
        bank.getresponse().read()
        bank.close()
    else:
        time.sleep(seconds)
    log("ran", n=order["n"], step=order.get("step", 0), began=began, port=port, **more)
    return order


def serve(port, put=None, threads=False):
    """By default one request at a time in a shop, and a thread for each in the bank."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            order, began = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), now()
            if put:
                put(order)
                log("put", began=began, **order)
            else:
                time.sleep(order["seconds"])
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")

    kind = http.server.HTTPServer if put and not threads else http.server.ThreadingHTTPServer
    kind.request_queue_size = 128
    kind(("127.0.0.1", port), Handler).serve_forever()


def channel():
    import pika

    return pika.BlockingConnection(pika.ConnectionParameters("127.0.0.1", heartbeat=0)).channel()
