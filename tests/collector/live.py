"""A real collector that sends to a cluster."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from lab.rig.cluster import Cluster
from lab.rig.processes import running
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until

BUSY = "/usr/bin/python3", "-c", "import time\nwhile True: time.sleep(0.02)"


def await_line(spool: Path, text: str) -> None:
    wait_until(lambda: text in spool.with_suffix(".log").read_text(), text, 60)


@contextmanager
def collecting(
    cluster: Cluster, spool: Path, *flags: str, host: str = ""
) -> Iterator[subprocess.Popen[str]]:
    """Its host has that name, or the spool's. Leaving the block stops it, and waits for its end."""
    host = host or spool.name
    place = f"--cluster={cluster.address}", f"--host={host}", f"--spool={spool}"
    with running(BUSY) as busy, spool.with_suffix(".log").open("w") as log:
        command = [STITCH, "collect", *place, "--ring-size=256K", f"--pid={busy.pid}", *flags]
        with subprocess.Popen(command, stderr=log, text=True) as collector:
            try:
                await_line(spool, "tracing as")
                yield collector
            finally:
                collector.terminate()
