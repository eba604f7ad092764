"""19,500 requests on one host queue for one mutex, then wait for a stall to end, and reply
together. That is 10% of the 200,000 hops that a host's window may have, so all must be counted and
no event may be `over_limit`. CONTROL=1: they reply over 4 s. Needs cc, 20,000 threads and
descriptors, and up to 6 GB of memory.
"""

import json
import time

from tests.live.support.yard import (
    CONTROL,
    T0,
    Client,
    Cluster,
    build_app,
    collect,
    deadline,
    final_past,
    log,
    option,
    verdict,
    void,
)

deadline(280)
app, count = build_app(), option("count", 19500)
c = Cluster(3, ["--disk", "4G"])
collect(c, "hot", [app, "serve", 8001, 8002], "--tier", "hot", "--ring-size", "32M")
clients = []
for _ in range(count):
    clients.append(Client(8001))
    time.sleep(0.0005)
time.sleep(2)
release = int(time.time()) + 20
for i, client in enumerate(clients):
    client.socket.sendall(
        "GET /lock/1/300 HTTP/1.1\r\nHost: x\r\nX-Until:"
        f" {release + (i % 4 if CONTROL else 0)}\r\n\r\n".encode()
    )
if any(client.socket.recv(200)[9:12] != b"200" for client in clients):
    void("a request failed")
log(f"all replied within {time.time() - release:.2f} s")
final_past(c, time.time() + 1, 200)
audit = c.json(0, "audit")
if any(audit["lost"].values()):
    void("events were lost")
_, body, note, _ = c.ask(0, f"windows?range={T0:.0f}..now")
windows = [w for w in map(json.loads, body.splitlines()) if w["requests"]]
log("requests by window:", [w["requests"] for w in windows], "| note:", note)
counted = sum(sum(w["origins"].values()) for w in windows)
if not CONTROL and counted == count and max(w["requests"] for w in windows) < 0.9 * count:
    void("the machine is too busy to send the replies in one window")
verdict(
    (counted == count, f"{counted} of {count} requests are counted"),
    (
        audit["unmatched"]["over_limit"] == 0,
        f"{audit['unmatched']['over_limit']} events are over_limit",
    ),
)
