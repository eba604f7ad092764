"""Bull 4 runs jobs of 50 ms, and a burst of them makes a backlog. The manual says that such a queue
gives no jobs. So either there are none, or they are right: none may last for seconds, and no timer
be blamed.

It needs `npm install --prefix DIR bull@4`, and NODE_PATH=DIR/node_modules.

CONTROL=1 leaves the burst out.
"""

from tests.live.support.brokers import (
    drain,
    finish,
    host,
    installed,
    listed,
    load,
    redis,
    sent,
    tell,
    truth,
)
from tests.live.support.recorded import CONTROL, until, verdict, write

installed("NODE_PATH", "bull")
script = write(
    "bull.js",
    """
const queue = new (require("bull"))("mail", {redis: {host: "127.0.0.1"}});
const log = (event) => require("fs").appendFileSync("truth.jsonl", JSON.stringify({event}) + "\\n");
if (process.argv[2] == "shop") {
  require("http").createServer((request, reply) => request.resume().on("end", async () => {
    await queue.add({id: Math.random()});
    reply.end();
  })).listen(8000, "127.0.0.1");
} else {
  queue.process(async () => { await new Promise((done) => setTimeout(done, 50)); log("ran"); });
  queue.isReady().then(() => log("ready"));
}""",
)
redis()
host("mailer-1", ["node", script, "worker"])
host("shop-1", ["node", script, "shop"], 8000)
until(lambda: truth("ready"), 60, "the worker")
load(5, 12)
load(5 if CONTROL else 40, 5)
load(5, 16)
drain()
finish()
rows, why = tell()
jobs, _ = listed()
longest = max((job["latency_ns"] for job in jobs), default=0) / 1e9
blames = why["state"] == "rise" and "timer" in why["verdict"] and why["rise_ns"] > 1e9
verdict(
    longest < 2 and not blames,
    f"{sent()} jobs of 50 ms, or none",
    f"{len(jobs)} jobs, the longest of {longest:.1f} s, and the state {why['state']}",
)
