"""Calls pass through RabbitMQ. Their worker's job goes from 1 to 25 ms."""

import queue
import time

import pika

from tests.live.support.runtimes import rabbitmq, share
from tests.live.support.script import listening, until
from tests.live.support.servers import incident, serve
from tests.live.support.verdicts import run


def connect():
    place = pika.ConnectionParameters("127.0.0.1", heartbeat=0)
    channel = pika.BlockingConnection(place).channel()
    channel.queue_declare("jobs")
    return channel


def quote_price(channel, delivery, properties, body):
    end = time.time() + (0.025 if incident() else 0.001)
    while time.time() < end:
        pass
    channel.basic_publish("", properties.reply_to, b"ok")


def worker():
    channel = connect()
    channel.basic_consume("jobs", quote_price, auto_ack=True)
    channel.start_consuming()


def api():
    pool, back = queue.LifoQueue(), "amq.rabbitmq.reply-to"
    for _ in range(30):
        channel, answers = connect(), []
        channel.basic_consume(back, lambda *_, own=answers: own.append(1), auto_ack=True)
        pool.put((channel, answers))

    def place_order(path):
        channel, answers = pool.get()
        channel.basic_publish("", "jobs", b"an order", pika.BasicProperties(reply_to=back))
        while not answers:
            channel.connection.process_data_events(None)
        answers.clear()
        pool.put((channel, answers))

    serve(24000, place_order)


def main(case):
    case.trace("rabbit-1", rabbitmq(), 5672)
    case.service("worker-1", None, worker)
    case.service("api-1", None, api)
    until(lambda: listening(24000), 60, "the API")
    case.drive(24000, lambda t: {"/": 30}, calm=25, slow=20)
    case.judge(
        "the worker is slow",
        whole=lambda answer: share(answer, tier="rabbit") < 0.2 < share(answer, tier="worker"),
    )


run(main)
