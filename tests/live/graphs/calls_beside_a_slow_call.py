"""A Node.js page with 25 users makes three calls in turn beside one that takes about a second.

Few of its graphs may be doubtful or wrong. They are judged by the address that the page passes on
in X-Forwarded-For. CONTROL=1: the page awaits the slow call first.
"""

import itertools
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, need, verdict, write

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


rig = Rig()
if LIVE:
    rig.host("store", ["node", write("store.js", STORE)], 9000, ["--name-clients"])
    rig.host("app", ["node", write("app.js", APP), str(CONTROL)], 8000, ["--name-clients"])
    numbers, end = itertools.count(1), time.time() + SECONDS
    with ThreadPoolExecutor(USERS) as pool:
        list(pool.map(user, range(USERS)))
rig.requests()
found = rig.ask("requests", "--origin=all")  # With the calls that went to nobody.
sizes = Counter(hop.get("forwarded_for") for request in found for hop in request["hops"])
pages = [request for request in found if request["hops"][0]["tier"] == "app"]
marks = [[hop.get("forwarded_for") for hop in page["hops"]] for page in pages]
need(len(pages) > 300 and all(one[0] for one in marks), "requests or their addresses are missing")
doubtful = sum(page["certainty"] == "doubtful" for page in pages)
wrong = sum(one != [one[0]] * sizes[one[0]] for one in marks)
# Doubts range from 3% to 19% between runs, so only those of the stored run have a limit.
verdict(
    wrong <= 0.05 * len(pages) and (LIVE or doubtful <= 0.08 * len(pages)),
    f"of {len(pages)} requests, {doubtful} are doubtful and {wrong} wrong",
)
