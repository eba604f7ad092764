"""MongoDB's driver keeps a hello open to watch its server. That is no request, and errors count."""

import os

from tests.live.support.graphs import Rig, ms
from tests.live.support.script import LIVE, verdict
from tests.live.support.stores import COUNT, TOOLS, run_shop, tiers

SHOP = """import contextlib, pymongo
orders = pymongo.MongoClient("127.0.0.1", heartbeatFrequencyMS=2000).shop.orders
orders.insert_one({})
def use(number):
    with contextlib.suppress(pymongo.errors.ExecutionTimeout):
        orders.find_one({"$where": "sleep(500)"} if number % 10 == 0 else {}, max_time_ms=100)
"""

rig = Rig()
if LIVE:
    os.mkdir("data")
    rig.host("mongo", [TOOLS / "mongodb/bin/mongod", "--dbpath=data", "--nounixsocket"], 27017)
    run_shop(rig, SHOP)
found = rig.requests()
whole = sum(tiers(request)[:2] == ["shop", "mongo"] for request in found)
failed = sum(any(hop.get("failed") for hop in request["hops"]) for request in found)
slowest = max(map(ms, rig.ask("requests", "--origin=all")))
verdict(
    (len(found), whole, failed) == (COUNT, COUNT, COUNT // 10) and slowest < 1500,
    f"{whole} whole of {len(found)} listed, {failed} with a failure; the slowest {slowest:.0f} ms",
)
