"""A RabbitMQ consumer returns early for one kind of message, with no acknowledgement. Five such
messages use up its prefetch, and the broker sends it nothing more. The consumer idles.

After https://github.com/corvus-ch/rabbitmq-cli-consumer/issues/54. Needs Debian's rabbitmq-server
and python3-pika. CONTROL=1 acknowledges those too. RIGHT: jobs wait, and the worker is idle or
messages are unacknowledged. VAGUE: the backlog alone. WRONG: jobs are said to run long or still to
run, or more to be made.
"""

import threading
import time

from tests.live.support.cases import (
    CONTROL,
    get,
    judge_backlog,
    listening,
    note,
    rabbitmq,
    run,
    serve,
)


def channel():
    import pika

    link = pika.BlockingConnection(
        pika.ConnectionParameters("127.0.0.1", 24002, heartbeat=0)
    ).channel()
    link.queue_declare("refunds")
    return link


def web():
    link, lock = channel(), threading.Lock()

    def handle(path):
        if path != "/home":
            with lock:
                link.basic_publish("", "refunds", f"{time.time()} {path}")

    serve(24000, handle)


def bank(path):
    time.sleep(0.01)


def worker():
    link = channel()
    link.basic_qos(prefetch_count=5)

    def handle(link, message, _, body):
        began, (made, path) = time.time(), body.decode().split()
        if path == "/refund":
            get(24003, "/refund")
        note(made, began, "worker")
        if path == "/refund" or CONTROL:
            link.basic_ack(message.delivery_tag)

    link.basic_consume("refunds", handle)
    link.start_consuming()


def main(c):
    rabbitmq(c, "mq-1", 24002)
    c.untraced(24003, bank)
    c.service("web-1", None, web)
    c.until(lambda: listening(24000))
    c.service("worker-1", None, worker)
    time.sleep(2)
    c.drive(24000, lambda t: {"/home": 60, "/refund": 25, "/void": 2 * (t > 0)}, calm=15, slow=24)
    return judge_backlog(
        c,
        "five unacknowledged messages fill the prefetch of worker-1, which idles",
        ["/refund", "/void"],
        right="idle|acknowledg|0 of|no worker",
        wrong="more are made|each takes|jobs? took|ha(s|ve) run for",
    )


run(main)
