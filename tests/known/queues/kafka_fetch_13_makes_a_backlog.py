"""An old Kafka consumer is replaced by a default librdkafka 2.5 or later, which keeps up. Every
record is handled at once, so there is no backlog, and no job is `not_taken`.

It needs `micromamba create -p DIR -c conda-forge python=3.12 python-confluent-kafka=2.14
redis-server=8.8`, and QUEUES_ENV=DIR.

CONTROL=1: the broker offers no Fetch above version 12.
"""

from tests.live.support.brokers import (
    ask,
    count,
    drain,
    finish,
    host,
    listed,
    load,
    program,
    sent,
    shop,
    tell,
    tool,
    truth,
)
from tests.live.support.recorded import log_of, spawn, until, verdict

python = tool("bin/python")
mock = spawn(
    program(
        "mock",
        """from ctypes import *
library = CDLL(ARGS[0])
library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = c_void_p
library.rd_kafka_mock_cluster_bootstraps.restype = c_char_p
handle = c_void_p(library.rd_kafka_new(0, None, create_string_buffer(512), 512))
cluster = c_void_p(library.rd_kafka_mock_cluster_new(handle, 1))
library.rd_kafka_mock_topic_create(cluster, b"orders", 1, 1)
library.rd_kafka_mock_set_apiversion(cluster, c_int16(1), c_int16(0), c_int16(12 if CONTROL else 16))
print("at", library.rd_kafka_mock_cluster_bootstraps(cluster).decode(), flush=True)
time.sleep(3600)""",  # noqa: E501
        tool("lib/librdkafka.so.1"),
        python=python,
    ),
    "kafka",
)
broker = until(lambda: log_of(mock).partition("at 127")[2].strip(), 40, "the broker")
broker = "127" + broker
old = program(
    "old",
    """import kafka
client = kafka.KafkaConsumer(bootstrap_servers=ARGS[0], api_version=(2, 1), fetch_max_wait_ms=20, auto_offset_reset="earliest")
client.assign([kafka.TopicPartition("orders", 0)])
client.poll(500)
ready()
for record in client:
    if work(record.value)["n"] == 100:
        os._exit(0)""",  # noqa: E501
    broker,
)
new = program(
    "new",
    """import confluent_kafka
client = confluent_kafka.Consumer({"bootstrap.servers": ARGS[0], "group.id": "settlers", "fetch.wait.max.ms": 10})
client.assign([confluent_kafka.TopicPartition("orders", 0, 100)])
client.poll(3)
ready()
while True:
    if record := client.poll(1):
        work(record.value())""",  # noqa: E501
    broker,
    python=python,
)
host("settler-1", ["sh", "-c", f"{' '.join(old)}; exec {' '.join(new)}"])
shop(
    """import confluent_kafka
client = confluent_kafka.Producer({"bootstrap.servers": ARGS[0], "linger.ms": 0})
put = lambda order: (client.produce("orders", message(order), partition=0), client.flush())""",
    broker,
    python=python,
)
until(lambda: truth("ready"), 60, "the old consumer")
load(10, 10)
until(lambda: len(truth("ready")) == 2, 60, "the new consumer")
load(10, 18)
drain(seconds=3)
finish()
rows, why = tell()
_, asked = listed()
states = [job["state"] for n in range(200, 210) for job in ask("show", asked[n]["id"])[0]["jobs"]]
waiting = sum(row["waiting"] for row in rows)
right = why["state"] != "backlog" and waiting < 10 and "not_taken" not in states
verdict(
    right,
    f"all {sent()} ran, and none waits",
    f"{why['state']}, with {waiting} waiting; ten late orders are {count(states)}",
)
