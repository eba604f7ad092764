"""Mended bugs of the probes and of the reading of programs' files."""

import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from lab.rig.waiting import wait_until
from tests.collector import tls_servers
from tests.collector.tracing import Recorder, Trace
from tests.known.mark import expect
from tests.known.test_functions import start
from tests.known.test_probes import await_probes, expect_endpoints, folder  # noqa: F401
from tests.live.support.runner import SLOW

pytestmark = [SLOW, pytest.mark.usefixtures("tracing_works")]

ANYIO = f"""import anyio.streams.tls, runpy, sys
shop = runpy.run_path("{tls_servers.__file__}")
async def serve(link):
    async for request in link:
        await link.send(shop["reply_to"](request))
async def main():
    plain = await anyio.create_tcp_listener(local_host="127.0.0.1", local_port=int(sys.argv[1]))
    await anyio.streams.tls.TLSListener(plain, shop["server_context"](), False).serve(serve)
anyio.run(main)"""


def test_anyio_is_read_inside_tls():
    pytest.importorskip("anyio")
    expect_endpoints([sys.executable, "-c", ANYIO], id, await_probes)


SPINNER = """#include <sys/mman.h>
#include <unistd.h>
void NAME(void) { for (;; getppid()) for (volatile int i = 0; i < 9000000; i++); }
int main(void) { mlockall(MCL_CURRENT); write(1, "\\n", 1); NAME(); }"""


def test_a_dead_file_server_costs_other_programs_no_names(tmp_path):
    for name in "remote", "nearby":
        command = "gcc", "-xc", "-", f"-DNAME={name}", "-o", tmp_path / name
        subprocess.run(command, input=SPINNER.encode(), check=True)
    (mount := tmp_path / "mount").mkdir()
    with ExitStack() as stack:
        server = start(stack, "unshare", "-m", "bindfs", "-f", "-o", "direct_io", tmp_path, mount)
        wait_until(Path(f"/proc/{server.pid}/root/{mount}/remote").exists, "the mount")
        enter = "nsenter", "-m", "-t", server.pid
        start(stack, *enter, mount / "remote", stdout=subprocess.PIPE).stdout.readline()
        server.send_signal(signal.SIGSTOP)
        recorder = stack.enter_context(Recorder(tmp_path / "a.stitch", "--pid", os.getpid()))
        stack.callback(server.send_signal, signal.SIGCONT)
        time.sleep(2)
        start(stack, tmp_path / "nearby")
        time.sleep(10)
        stacks = [one["label"] for one in Trace(recorder.path).objects if one["kind"] == "stack"]
    expect("nearby" in str(stacks), "the local program's function has no name")
