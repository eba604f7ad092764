"""Workers as people write them by hand. The argument names one."""

import asyncio
import json
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing import Pool
from typing import Any

from lab.queues.services.work import QUEUE, Order, broker_port, log, setting, settle

WIDTH = 3


def connect() -> Any:
    import redis  # type: ignore[import]

    return redis.Redis(port=broker_port())


def pop(client: Any) -> Any:
    while not (found := client.brpop(["reports", QUEUE], 1)):
        pass
    return json.loads(found[1])


def list_inline() -> None:
    client = connect()
    while True:
        order = pop(client)
        print("settling", order, flush=True)
        settle(order)


def list_threads() -> None:
    client, room = connect(), threading.Semaphore(WIDTH)
    with ThreadPoolExecutor(WIDTH) as pool:
        while room.acquire():
            pool.submit(settle, pop(client)).add_done_callback(lambda _: room.release())


def list_thread_each() -> None:
    client = connect()
    while True:
        threading.Thread(target=settle, args=[pop(client)]).start()


def list_processes() -> None:
    with Pool(WIDTH) as pool:
        client = connect()
        while True:
            pool.apply_async(settle, [pop(client)])


def list_tasks() -> None:
    from redis.asyncio import Redis  # type: ignore[import]

    async def work(client: Any) -> None:
        while True:
            if found := await client.brpop(QUEUE, 1):
                await settle_soon(json.loads(found[1]))

    async def main() -> None:
        client = Redis(port=broker_port())
        await asyncio.gather(*(work(client) for _ in range(WIDTH)))

    asyncio.run(main())


async def settle_soon(order: Order) -> None:
    began = time.monotonic_ns()
    reader, writer = await asyncio.open_connection(*setting("BANK").split(":"))
    writer.write(
        b"POST /charges?seconds=%f HTTP/1.1\r\nContent-Length: 0\r\n\r\n" % order["seconds"]
    )
    await reader.read()
    log("ran", order, began=began, port=writer.get_extra_info("sockname")[1], died=False)
    writer.close()


def entries(client: Any, count: int) -> Any:
    """First come those that a dead worker has left."""
    with suppress(Exception):
        client.xgroup_create(QUEUE, "settlers", "0", mkstream=True)
    name = str(os.getpid())
    while True:
        left = client.xautoclaim(QUEUE, "settlers", name, 2500, count=1)
        yield left[1] if left and isinstance(left[0], bytes) else left
        found = client.xreadgroup("settlers", name, {QUEUE: ">"}, count=count, block=500)
        yield found[0][1] if found else []


def settle_entry(client: Any, entry: Any) -> None:
    settle(json.loads(entry[1][b"order"]))
    client.xack(QUEUE, "settlers", entry[0])


def stream_batches() -> None:
    client = connect()
    for batch in entries(client, 5):
        for entry in batch:
            settle_entry(client, entry)


def stream_threads() -> None:
    client = connect()
    with ThreadPoolExecutor(WIDTH) as pool:
        for batch in entries(client, 5):
            for entry in batch:
                pool.submit(settle_entry, client, entry)


def amqp_inline() -> None:
    import pika  # type: ignore[import]

    def handle(channel: Any, method: Any, _: object, body: bytes) -> None:
        settle(json.loads(body))
        channel.basic_ack(method.delivery_tag)

    channel = pika.BlockingConnection(pika.ConnectionParameters(port=broker_port())).channel()
    channel.queue_declare(QUEUE)
    channel.basic_qos(prefetch_count=5)
    channel.basic_consume(QUEUE, handle)
    channel.start_consuming()


def kafka_inline() -> None:
    import kafka  # type: ignore[import]

    place = {"bootstrap_servers": setting("BROKER"), "api_version": (2, 1)}
    client = kafka.KafkaConsumer(**place, auto_offset_reset="earliest")
    client.assign([kafka.TopicPartition(QUEUE, number) for number in range(4)])
    for record in client:
        settle(json.loads(record.value))


def kafka_native() -> None:
    import confluent_kafka  # type: ignore[import]

    place = {"bootstrap.servers": setting("BROKER"), "group.id": "settlers"}
    client = confluent_kafka.Consumer({**place, "fetch.wait.max.ms": "10"})
    client.assign([confluent_kafka.TopicPartition(QUEUE, number, 0) for number in range(4)])
    while True:
        if record := client.poll(1):
            settle(json.loads(record.value()))


if __name__ == "__main__":
    globals()[sys.argv[1]]()
