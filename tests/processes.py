"""Running programs from tests."""

import socket
import subprocess
from contextlib import contextmanager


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


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]
