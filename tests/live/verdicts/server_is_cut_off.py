"""A traced server is cut off from its callers, whose connects time out. Its collector goes on.

The wait is not `external`, and the verdict names the server.
"""

import json
import socket
import subprocess

from tests.live.support.script import STITCH
from tests.live.support.servers import send_get
from tests.live.support.verdicts import run

DROP = """table inet cut {
  chain input { type filter hook input priority 0; tcp dport 24001 drop; }
}"""


def orders(path):
    pass


def api(path):
    try:
        with socket.create_connection(("127.0.0.1", 24001), timeout=0.3) as link:
            send_get(link, path)
            link.recv(4096)
    except TimeoutError:
        pass


def is_right(answer):
    command = [STITCH, "requests", "--input=recordings", "--json"]
    rows = [json.loads(line) for line in subprocess.check_output(command).splitlines()]
    slow = [row for row in rows if row["latency_ns"] > 250e6]
    external = [row for row in slow if row["tiers"].get("external")]
    print(f"{len(external)} of {len(slow)} slow requests have external time")
    named = answer["causes"] and "orders" in answer["causes"][0]["text"]
    return slow and not external and named and "no known cause" not in answer["verdict"]


def main(case):
    case.service("orders-1", 24001, orders)
    case.service("api-1", 24000, api)
    case.drive(24000, lambda t: {"/": 30}, act=lambda: subprocess.run(["nft", DROP], check=True))
    case.judge("connects to orders go unanswered", whole=is_right)


run(main)
