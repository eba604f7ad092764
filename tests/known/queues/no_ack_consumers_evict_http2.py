"""A host has 72 RabbitMQ consumers with no-ack, and an HTTP/2 connection that is idle while they
get 4,200 messages each. All 40 requests on that connection failed with 500, and must be listed so.

CONTROL=1: the consumers acknowledge.
"""

import time

from tests.live.support.brokers import (
    ask,
    channel,
    count,
    drain,
    finish,
    host,
    program,
    rabbitmq,
    truth,
)
from tests.live.support.recorded import log_of, need, spawn, until, verdict, write

rabbitmq()
admin = channel()
admin.exchange_declare("metrics", "fanout")
server = write(
    "server.js",
    """require("http2").createServer((_, reply) => { reply.statusCode = 500; reply.end("no"); }).listen(8000, "127.0.0.1");""",  # noqa: E501
)
consumers = program(
    "consumers",
    """import select
lines, got = [channel() for _ in range(24)], 0
def handle(line, method, *_):
    global got
    got += 1
    if CONTROL and method.delivery_tag % 100 == 0:
        line.basic_ack(method.delivery_tag, multiple=True)
    if got == 24 * 4200:
        log("ran")
for line in lines:
    queue = line.queue_declare("", exclusive=True).method.queue
    line.queue_bind(queue, "metrics")
    line.basic_consume(queue, handle, auto_ack=not CONTROL)
ready()
while True:
    for line in lines:
        line.connection.process_data_events(0)
    time.sleep(0.05)""",
)
host("app-1", ["sh", "-c", f"{' '.join(consumers)} & " * 3 + f"exec node {server}"], 8000)
until(lambda: len(truth("ready")) == 3, 60, "the consumers")
client = spawn(
    [
        "node",
        write(
            "client.js",
            """
const link = require("http2").connect("http://127.0.0.1:8000"), sleep = (ms) => new Promise((done) => setTimeout(done, ms));
const get = () => new Promise((done) => link.request({":path": "/pay"}).on("response", (head) => console.log("got", head[":status"])).on("close", done).resume().end());
(async () => {
  for (let n = 0; n < 40; n++) {
    while (n == 20 && !require("fs").existsSync("go")) await sleep(100);
    await get();
    await sleep(50);
  }
  process.exit(0);
})();""",  # noqa: E501
        ),
    ],
    "client",
)
until(lambda: log_of(client).count("got") == 20, 30, "the first requests")
for number in range(4200):
    admin.basic_publish("metrics", "", b"%d" % number)
    time.sleep(0.004)
drain(3, 110)
time.sleep(3)
write("go", "")
client.wait(30)
finish()
need(log_of(client).count("got 500") == 40, "the client did not get 40 replies")
found = [one for one in ask("requests") if one["hops"][0]["server"].endswith(":8000")]
right = [one for one in found if one.get("failed") and one.get("endpoint") == "GET /pay"]
print(count((one.get("endpoint"), one.get("failed"), one["certainty"]) for one in found))
verdict(
    len(right) == 40, "40 failed requests for GET /pay", f"{len(right)}, of {len(found)} listed"
)
