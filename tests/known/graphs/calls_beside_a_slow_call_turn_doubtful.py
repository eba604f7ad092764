"""A Node.js page makes three calls in turn beside one that takes about a second. It has 25 users.

One recording is read by the last release and by this one. Graphs are judged by the address that
the page passes on in X-Forwarded-For. This release must not doubt many more of them.

CONTROL=1: the page awaits the slow call first, and so makes no call beside it.
"""

import itertools
import json
import random
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, STITCH, log, need, released, stop, verdict, write

USERS, SECONDS = 25, 16
STORE = """require("http").createServer({keepAliveTimeout: 60000}, (request, reply) =>
  setTimeout(() => reply.end("x"), +request.headers.d)).listen(9000, "127.0.0.1");"""
APP = """const http = require("http"), agent = new http.Agent({keepAlive: true}), R = Math.random;
http.createServer(async (request, reply) => {
  const call = (ms) => new Promise((wake) => http.get(
    {port: 9000, host: "127.0.0.1", path: "/items", agent,
     headers: {d: Math.round(ms), "x-forwarded-for": request.headers["x-forwarded-for"]}},
    (answer) => answer.resume().on("end", wake)));
  if (request.url == "/health") { await call(5 + R() * 20); return reply.end("ok"); }
  for (let i = 0; i < 3; i++) await call(5 + R() * 30);
  const slow = call(900 + R() * 600);
  if (process.argv[2] == "True") await slow;
  for (let i = 0; i < 3; i++) await call(R() < 0.3 ? 700 : 20 + R() * 30);
  await slow;
  await call(10);
  reply.end("ok");
}).listen(8000, "127.0.0.1");"""


def user(index):
    time.sleep(3 * random.random())
    while time.time() < end:
        number = next(numbers)
        address = {"x-forwarded-for": f"10.1.{number >> 8}.{number & 255}"}
        status = get(8000, "/health" if index < 2 else "/orders", headers=address)[0]
        need(status == 200, "a request failed")
        time.sleep(0.2 * random.random())


def judge(program):
    words = "requests", "--origin=all", "--input=recordings", "--json"
    rows = list(map(json.loads, subprocess.check_output([program, *words]).splitlines()))
    sizes = Counter(hop.get("forwarded_for") for row in rows for hop in row["hops"])
    counts = Counter()
    for row in rows:
        if row["hops"][0]["tier"] != "app":
            counts["calls of nobody"] += 1
            continue
        marks = [hop.get("forwarded_for") for hop in row["hops"]]
        need(marks[0], "a request lacks its address")
        counts["requests"] += 1
        counts["doubtful"] += row["certainty"] == "doubtful"
        counts["wrong"] += marks != [marks[0]] * sizes[marks[0]]
    log(dict(counts))
    return counts


last = released("661f9185")
rig = Rig(last)
rig.host("store", ["node", write("store.js", STORE)], 9000, ["--name-clients"])
rig.host("app", ["node", write("app.js", APP), str(CONTROL)], 8000, ["--name-clients"])
numbers, end = itertools.count(1), time.time() + SECONDS
with ThreadPoolExecutor(USERS) as pool:
    list(pool.map(user, range(USERS)))
time.sleep(1.2)
stop(rig.hosts)
old, new = judge(last), judge(STITCH)
verdict(
    new["doubtful"] <= 1.25 * old["doubtful"] + 15,
    f"of {new['requests']} requests, {new['doubtful']} are doubtful and {new['wrong']} wrong; "
    f"the last release has {old['doubtful']} and {old['wrong']}",
)
