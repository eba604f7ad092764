"""A consumer reads a compacted topic from its start. Each batch once had ten records, and has kept
its offsets and two of them. Only the records that it gets are jobs. The broker is a mock, built on
kafka-python's own encoders.

CONTROL=1: nothing was compacted.
"""

import time

from tests.live.support.brokers import ask, count, drain, finish, program, truth, worker
from tests.live.support.recorded import CONTROL, await_port, need, spawn, verdict

kept = list(range(10)) if CONTROL else [0, 9]
spawn(
    program(
        "mock",
        """import io, socketserver, struct
from kafka.protocol.fetch import FetchRequest, FetchResponse
from kafka.protocol.metadata import MetadataResponse
from kafka.record.default_records import DefaultRecordBatchBuilder

def batch(first):
    builder = DefaultRecordBatchBuilder(2, 0, False, -1, -1, -1, 1 << 20)
    for delta in map(int, ARGS):
        builder.append(delta, None, b"key", message({"n": first + delta}), [])
    return struct.pack(">q", first) + bytes(builder.build())[8:]

class Broker(socketserver.StreamRequestHandler):
    def handle(self):
        while size := self.rfile.read(4):
            asked = io.BytesIO(self.rfile.read(int.from_bytes(size, "big")))
            kind, version, number, name = struct.unpack(">hhih", asked.read(10))
            asked.read(name)
            if kind == 3:
                reply = MetadataResponse[1]([(1, "127.0.0.1", 9092, None)], 1, [(0, "orders", False, [(0, 0, 1, [1], [1])])])
            else:
                offset = FetchRequest[4].decode(asked).topics[0][1][0][1]
                time.sleep(0.3)
                reply = FetchResponse[4](0, [("orders", [(0, 0, 200, 200, [], batch(offset) if offset < 200 else b"")])])
            body = struct.pack(">i", number) + reply.encode()
            self.wfile.write(struct.pack(">i", len(body)) + body)

socketserver.ThreadingTCPServer(("127.0.0.1", 9092), Broker).serve_forever()""",  # noqa: E501
        *kept,
    ),
    "mock",
)
await_port(9092)
worker(
    "settler-1",
    """import kafka
client = kafka.KafkaConsumer(bootstrap_servers="127.0.0.1:9092", api_version=(2, 1))
client.assign([part := kafka.TopicPartition("orders", 0)])
client.seek(part, 0)
ready()
for record in client:
    work(record.value)""",
)
drain(20 * len(kept), 40)
time.sleep(1)
finish()
rows = ask("queues")
jobs, ran = ask("requests", "--origin=job"), len(truth("ran"))
print(count(job["doubts"] for job in jobs))
need(len(jobs) >= 0.9 * ran, f"only {len(jobs)} jobs")
verdict(
    len(jobs) <= ran and rows[0]["started"] <= ran,
    f"{ran} jobs",
    f"{len(jobs)} jobs, and {rows[0]['started']} begun",
)
