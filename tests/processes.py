"""Running programs from tests."""

import socket
import subprocess
from contextlib import contextmanager

from lab.cluster import wait_until


def output(*command, **options):
    return subprocess.check_output(list(map(str, command)), text=True, timeout=600, **options)


@contextmanager
def running(command, **options):
    """Leaving the block ends the process."""
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def start_traced(stack, server, program, cluster, tier, *flags):
    """Starts a server that prints a line and then waits for one, and a collector that traces it.

    Returns both. They end with the ExitStack.
    """
    traced = stack.enter_context(running(server, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    traced.stdout.readline()
    log = cluster.data / f"{tier}.log"
    names = f"--host={tier}-1", f"--tier={tier}", f"--spool={cluster.data}/{tier}"
    collect = [program, "collect", f"--cluster={cluster.address}", f"--pid={traced.pid}"]
    collector = stack.enter_context(
        running([*collect, *names, *flags], stderr=stack.enter_context(log.open("w")))
    )
    wait_until(lambda: "tracing as" in log.read_text(), f"the collector of {tier}")
    print(file=traced.stdin, flush=True)
    return traced, collector


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]
