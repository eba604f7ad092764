"""Servers that stay up for all rounds, and the load of one round."""

import json
import os
import re
import resource
import shlex
import signal
import socket
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from lab.rig.network import free_address, is_listening, port_of
from lab.rig.programs import STITCH_LAB
from lab.rig.waiting import wait_until

NGINX = """
daemon off; pid {scratch}/nginx.pid; error_log stderr; worker_processes {workers};
events {{}}
http {{
  access_log off; keepalive_requests 100000000;
  upstream cache {{ server {cache}; keepalive 64; }}
  server {{
    listen {front} reuseport;
    location /cached {{ set $memcached_key key; memcached_pass cache; }}
    location /constant {{ return 200 "ok"; }}
  }}
}}
"""


@dataclass
class Workload:
    root: int  # The servers are its descendants.
    load: Sequence[str]

    def run(self) -> dict[str, float]:
        """One round of load. Its generator is not traced, but runs some of the kernel side."""
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        output = subprocess.run(self.load, stdout=subprocess.PIPE, text=True).stdout
        after = resource.getrusage(resource.RUSAGE_CHILDREN)
        seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
        if self.load[0] != "wrk":
            summary = json.loads(output)
            summary["missed"] = summary["failed"] + summary["unanswered"] + summary["skipped"]

            return {**summary, "requests": summary["answered"], "load_ns": seconds * 1e9}
        if "Non-2xx" in output:
            raise RuntimeError(output)
        (requests,) = re.findall(r"(\d+) requests in", output)
        (rate,) = re.findall(r"Requests/sec:\s+(\S+)", output)
        return {"requests": int(requests), "rate": float(rate), "load_ns": seconds * 1e9}


@contextmanager
def serving(*servers: tuple[str, Sequence[str]]) -> Iterator[int]:
    """Starts each (address, command) in turn under one shell, and yields the shell's pid."""
    script = (
        "".join(f"read; {shlex.join(command)} >/dev/null & " for _, command in servers) + "wait"
    )
    shell = subprocess.Popen(
        ["bash", "-c", script], stdin=subprocess.PIPE, bufsize=0, start_new_session=True
    )
    try:
        for address, _ in servers:
            assert shell.stdin
            shell.stdin.write(b"\n")
            wait_until(lambda: is_listening(address), address, 20)
        yield shell.pid
    finally:
        os.killpg(shell.pid, signal.SIGKILL)
        shell.wait()


@contextmanager
def nginx(scratch: Path, seconds: int, path: str, workers: int) -> Iterator[Workload]:
    """Saturated by a closed loop. It asks memcached for /cached, and answers /constant itself."""
    front, cache = free_address(), free_address()
    config = scratch / "nginx.conf"
    config.write_text(NGINX.format(scratch=scratch, front=front, cache=cache, workers=workers))
    memcached = [
        "memcached",
        "-u",
        "nobody",
        "-t",
        "2",
        "-l",
        "127.0.0.1",
        "-p",
        str(port_of(cache)),
    ]
    with serving((cache, memcached), (front, ["nginx", "-c", str(config)])) as root:
        with socket.create_connection(("127.0.0.1", port_of(cache))) as connection:
            connection.sendall(b"set key 0 0 100\r\n" + b"x" * 100 + b"\r\n")
            connection.recv(100)
        yield Workload(root, ["wrk", "-t2", "-c64", f"-d{seconds}s", f"http://{front}{path}"])


@contextmanager
def payments(scratch: Path, seconds: int, rate: int) -> Iterator[Workload]:
    """The synthetic application's three tiers under an open loop, with no syncs."""
    ledger, order, gateway = free_address(), free_address(), free_address()
    program = [STITCH_LAB, "payments"]
    with serving(
        (ledger, [*program, "ledger", "--listen", ledger, "--sync-one-in=0", f"--data={scratch}"]),
        (order, [*program, "order", "--listen", order, "--peers", ledger]),
        (gateway, [*program, "gateway", "--listen", gateway, "--peers", order]),
    ) as root:
        load = [*program, "load", "--peers", gateway, f"--rate={rate}", f"--seconds={seconds}"]
        yield Workload(root, load)
