"""Kafka answers NOT_ENOUGH_REPLICAS, and librdkafka retries for 2 s. The broker is its mock.

CONTROL=1: it does not retry.
"""

import os
import sys
import threading

import confluent_kafka

from tests.live.support.script import CONTROL, listening, out, until
from tests.live.support.servers import serve

BROKER = """import os, time
from ctypes import *
lib = CDLL("librdkafka.so.1")
lib.rd_kafka_new.restype = lib.rd_kafka_mock_cluster_new.restype = c_void_p
lib.rd_kafka_mock_cluster_bootstraps.restype = c_char_p
host = c_void_p(lib.rd_kafka_new(0, None, create_string_buffer(99), 99))
mock = c_void_p(lib.rd_kafka_mock_cluster_new(host, 1))
lib.rd_kafka_mock_topic_create(mock, b"orders", 1, 1)
print(lib.rd_kafka_mock_cluster_bootstraps(mock).decode(), flush=True)
while not os.path.exists("incident"): time.sleep(0.2)
lib.rd_kafka_mock_push_request_errors_array(mock, 0, c_size_t(9999), (c_int * 9999)(*[19] * 9999))
time.sleep(600)"""


def api():
    settings = {"bootstrap.servers": os.environ["BROKER"], "message.timeout.ms": 2000}
    sender = confluent_kafka.Producer(settings | ({"retries": 0} if CONTROL else {}))
    sender.list_topics("orders")
    threading.Thread(target=lambda: list(iter(lambda: sender.poll(1), None)), daemon=True).start()

    def place_order(path):
        done, errors = threading.Event(), []
        sender.produce(
            "orders", b"an order", on_delivery=lambda error, _: (errors.append(error), done.set())
        )
        done.wait()
        return 503 if errors[0] else 200

    serve(24000, place_order)


def why_in_outage(case):
    """The script must import `api`."""
    case.trace("kafka-1", [sys.executable, "-c", BROKER])
    os.environ["BROKER"] = until(lambda: out(case.hosts[0]).strip(), 30, "the broker")
    case.service("api-1", None, api)
    until(lambda: listening(24000), 60, "the API")
    case.drive(24000, lambda t: {"/": 30}, calm=25, slow=20)
    return case.why()
