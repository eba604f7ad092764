"""What every worker does for an order, and the log that jobs are graded by."""

import http.client
import json
import os
import signal
import time
from pathlib import Path
from typing import Any

Order = dict[str, Any]
QUEUE = "orders"


def setting(name: str) -> str:
    return os.environ[f"QUEUES_{name}"]


def broker_port() -> int:
    return int(setting("BROKER").rpartition(":")[2])


def log(event: str, order: Order, **more: object) -> None:
    line = {"event": event, "order": order["number"], "ns": time.monotonic_ns(), **more}
    with Path(setting("FOLDER"), "jobs.truth.jsonl").open("a") as file:
        file.write(json.dumps(line) + "\n")


def settle(order: Order) -> None:
    """Its call's port tells which job this was. An order that is `fatal` kills its first worker."""
    began = time.monotonic_ns()
    bank = http.client.HTTPConnection(setting("BANK"))
    bank.request("POST", f"/charges?seconds={order['seconds']}")
    port = bank.sock.getsockname()[1]
    bank.getresponse().read()
    bank.close()
    grave = Path(setting("FOLDER"), f"died-{order['number']}")
    dies = bool(order.get("fatal")) and not grave.exists()
    log("ran", order, began=began, port=port, died=dies)
    if dies:
        grave.touch()
        os.kill(os.getpid(), signal.SIGKILL)
