"""A librdkafka consumer handles a record in 50 ms, with one call to the bank. The shop goes from 5
to 40 records a second. The cause of the backlog is `more_jobs` alone, and no job is long.

CONTROL=1: the consumer is kafka-python, which fetches on the thread that runs the jobs, here one
record at a time.
"""

from tests.live.support.brokers import bank, finish, kafka, load, sent, shop, tell, truth, worker
from tests.live.support.recorded import CONTROL, need, verdict

broker = kafka()
bank()
worker(
    "settler-1",
    (
        """import kafka
client = kafka.KafkaConsumer(bootstrap_servers=ARGS[0], api_version=(2, 1), fetch_max_wait_ms=20, auto_offset_reset="earliest")
client.assign([kafka.TopicPartition("orders", 0)])
client.poll(500)
ready()
for record in client:
    work(record.value)"""  # noqa: E501
        if CONTROL
        else """import confluent_kafka
client = confluent_kafka.Consumer({"bootstrap.servers": ARGS[0], "group.id": "settlers", "fetch.wait.max.ms": 10})
client.assign([confluent_kafka.TopicPartition("orders", 0, 0)])
client.poll(2)
ready()
while True:
    if record := client.poll(1):
        work(record.value())"""  # noqa: E501
    ),
    broker,
)
shop(
    """import kafka
client = kafka.KafkaProducer(bootstrap_servers=ARGS[0], api_version=(2, 1))
put = lambda order: client.send("orders", message(order), partition=0).get(30)""",
    broker,
)
load(5, 10, {"bank": 1, "seconds": 0.05})
load(40, 20, {"bank": 1, "seconds": 0.05})
finish()
ran = truth("ran")
left, longest = sent() - len(ran), max(one["ns"] - one["began"] for one in ran) / 1e9
need(left > 200 and longest < 1, f"{left} are left, and the longest job took {longest} s")
(row,), why = tell()
changes = [change["change"] for backlog in why.get("backlogs", []) for change in backlog["changes"]]
right = (
    changes[:1] == ["more_jobs"]
    and "job took" not in why["verdict"]
    and abs(row["waiting"] - left) < 0.3 * left
)
verdict(
    right,
    f"more_jobs, {len(ran)} begun and {left} waiting",
    f"{changes}, {row['started']} begun and {row['waiting']} waiting",
)
