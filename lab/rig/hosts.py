"""Real collectors. Each command lacks only its scope."""

import subprocess
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from lab.rig.cluster import Cluster
from lab.rig.processes import running
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until


def record_command(output: Path | str, host: str, *flags: str, program: str = STITCH) -> list[str]:
    return [program, "record", f"--output={output}", f"--host={host}", *flags]


def collect_command(
    cluster: str, spool: Path | str, host: str, *flags: str, program: str = STITCH
) -> list[str]:
    place = f"--cluster={cluster}", f"--spool={spool}"
    return [program, "collect", *place, f"--host={host}", *flags]


def await_tracing(log: Path, timeout: float = 120) -> None:
    wait_until(lambda: "tracing as" in log.read_text(), f"the collector of {log.stem}", timeout)


def start_traced(
    stack: ExitStack,
    server: Sequence[object],
    program: str,
    cluster: Cluster,
    tier: str,
    *flags: str,
) -> tuple[subprocess.Popen[str], subprocess.Popen[str]]:
    """Starts a server that prints a line and then waits for one, and a collector that traces it.

    Returns both. They end with the ExitStack.
    """
    traced = stack.enter_context(running(server, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    assert traced.stdout
    traced.stdout.readline()
    log = cluster.data / f"{tier}.log"
    collect = collect_command(cluster.address, cluster.data / tier, f"{tier}-1", program=program)
    collect += [f"--tier={tier}", f"--pid={traced.pid}", *flags]
    collector = stack.enter_context(running(collect, stderr=stack.enter_context(log.open("w"))))
    await_tracing(log)
    print(file=traced.stdin, flush=True)
    return traced, collector
