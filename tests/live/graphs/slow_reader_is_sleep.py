"""A client does not read a large Redis reply, and leaves. That wait is no sleep of Redis's.

CONTROL=1: Redis's timer ticks only once a second.
"""

import socket
import time

from tests.live.support.graphs import Rig, ms
from tests.live.support.script import CONTROL, LIVE, need, run, verdict

rig = Rig()
if LIVE:
    rig.host("redis", ["redis-server", "--save", "", "--hz", 1 if CONTROL else 10], 6379)
    run("redis-cli", "setrange", "a", 19_999_999, "a").check_returncode()
    for _ in range(4):
        with socket.create_connection(("127.0.0.1", 6379)) as link:
            link.sendall(b"*2\r\n$3\r\nGET\r\n$1\r\na\r\n")
            link.recv(999)
            time.sleep(0.2 if CONTROL else 0.6)
        time.sleep(0.05)
found = [request for request in rig.requests() if ms(request) > 190]
need(len(found) >= 4, "not every request was traced")
slept = sum(row["ns"] for request in found for row in request["blame"] if row["kind"] == "sleep")
share = slept / sum(request["latency_ns"] for request in found)
verdict(share < 0.4, f"{share:.0%} of the wait for the client is Redis's sleep")
