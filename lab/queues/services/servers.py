"""The shop puts a message for each order, and the bank takes as long as it is told to."""

import json
import os
import sys
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from lab.queues.services.work import QUEUE, Order, broker_port, log, setting, settle
from lab.rig.network import host_and_port


def producer(kind: str) -> Callable[[Order], object]:
    """Each library is loaded only if it is used."""
    if kind.startswith("celery"):
        from lab.queues.services import tasks

        task = tasks.late if kind == "celery_late" else tasks.early
        return lambda order: task.delay(order)
    if kind == "amqp":
        return amqp_producer()
    if kind == "kafka":
        return kafka_producer()
    if kind == "kafka_native":
        return native_kafka_producer()
    import redis  # type: ignore[import]

    client = redis.Redis(port=broker_port())
    if kind == "rq":
        import rq  # type: ignore[import]

        return lambda order: rq.Queue(QUEUE, connection=client).enqueue(settle, order)
    if kind == "sidekiq":
        job = {"class": "Settle", "queue": QUEUE}
        return lambda order: client.lpush(
            f"queue:{QUEUE}", json.dumps({**job, "args": [order], "jid": os.urandom(12).hex()})
        )
    if kind == "stream":
        return lambda order: client.xadd(QUEUE, {"order": json.dumps(order)})
    return lambda order: client.lpush(order.get("queue", QUEUE), json.dumps(order))


def amqp_producer() -> Callable[[Order], object]:
    import pika  # type: ignore[import]

    channel = pika.BlockingConnection(pika.ConnectionParameters(port=broker_port())).channel()
    channel.queue_declare(QUEUE)
    lock = threading.Lock()

    def publish(order: Order) -> None:
        with lock:
            channel.basic_publish("", QUEUE, json.dumps(order))

    return publish


def kafka_producer() -> Callable[[Order], object]:
    import kafka  # type: ignore[import]

    client = kafka.KafkaProducer(bootstrap_servers=setting("BROKER"), api_version=(2, 1))
    return lambda order: client.send(QUEUE, json.dumps(order).encode()).get(30)


def native_kafka_producer() -> Callable[[Order], object]:
    import confluent_kafka  # type: ignore[import]

    client = confluent_kafka.Producer({"bootstrap.servers": setting("BROKER"), "linger.ms": 0})

    def send(order: Order) -> None:
        client.produce(QUEUE, json.dumps(order))
        client.flush()

    return send


class Handler(BaseHTTPRequestHandler):
    put: Callable[[Order], object]

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.path.startswith("/charges"):
            time.sleep(float(self.path.rpartition("=")[2]))
        else:
            order = json.loads(body)
            began = time.monotonic_ns()
            Handler.put(order)
            log("put", order, began=began, port=self.client_address[1])
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")


def main(address: str, kind: str = "") -> None:
    if kind:
        Handler.put = producer(kind)
    ThreadingHTTPServer.request_queue_size = 128
    ThreadingHTTPServer(host_and_port(address), Handler).serve_forever()


if __name__ == "__main__":
    main(*sys.argv[1:])
