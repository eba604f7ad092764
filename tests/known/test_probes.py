"""Open bugs of the probes in traced programs."""

import json
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from lab.rig.network import free_address, is_listening
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until
from tests.collector import tls_servers
from tests.collector.tracing import Recorder
from tests.known.mark import expect, known_bug
from tests.live.support.runner import SLOW

pytestmark = [SLOW, pytest.mark.usefixtures("tracing_works")]


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shutil.copy(next(Path("/usr/lib").glob("*-linux-gnu/libssl.so.3")), ".")
    subprocess.run(tls_servers.MAKE_PEM.split(), check=True, capture_output=True)


def await_probes(recorder):
    assert "reading frames inside TLS" in recorder.process.stderr.readline()


@known_bug("the kernel puts breakpoints into each private mapping of a process")
def test_a_probed_process_can_copy_its_own_library():
    script = "import ssl, signal\nwhile not signal.sigtimedwait([signal.SIGUSR1], 0.1): pass\n"
    script += tls_servers.MAPPED_COPY
    command = "env", "--block-signal=USR1", "LD_LIBRARY_PATH=.", sys.executable, "-c", script
    with open("libssl.so.3", "rb") as library:
        with subprocess.Popen(command, stdin=library, stdout=subprocess.PIPE) as process:
            with Recorder(Path("a.stitch"), "--pid", process.pid) as recorder:
                await_probes(recorder)
                process.send_signal(signal.SIGUSR1)
                copy, _ = process.communicate()
        assert process.returncode == 0
        expect(copy == library.read(), "the copy differs")


def expect_endpoints(command, before, after):
    """The two steps get the recorder, before the server starts and once it listens."""
    port = free_address().partition(":")[2]
    shell = "sh", "-c", 'read go; exec "$@"', "sh"
    with subprocess.Popen([*shell, *command, port], stdin=subprocess.PIPE) as server:
        try:
            with Recorder(Path("a.stitch"), "--pid", server.pid) as recorder:
                before(recorder)
                server.stdin.close()
                wait_until(lambda: is_listening(f"127.0.0.1:{port}"), "the server")
                after(recorder)
                tls_servers.call(int(port))
        finally:
            server.kill()
    lines = subprocess.check_output([STITCH, "requests", "--json", "--input", recorder.path])
    requests = list(map(json.loads, lines.splitlines()))
    assert requests
    expect(all(one.get("endpoint") for one in requests), "requests have no endpoint")


@known_bug("each process gets its own probes, and only once it runs")
def test_tls_is_read_even_in_a_process_that_has_just_begun():
    expect_endpoints([sys.executable, tls_servers.__file__, "threads"], Recorder.freeze, id)


FORKING = f"""import os, runpy, socket, sys
shop = runpy.run_path("{tls_servers.__file__}")
context, listener = shop["server_context"](), socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    with listener.accept()[0] as plain:
        if os.fork(): continue
        try:
            link = context.wrap_socket(plain, server_side=True)
            while request := link.recv(999): link.sendall(shop["reply_to"](request))
        finally: os._exit(0)"""


@known_bug("a fork does not inherit the probes of its parent")
def test_tls_is_read_in_a_server_that_forks_for_each_connection():
    def freeze_once_probed(recorder):
        await_probes(recorder)
        recorder.freeze()

    expect_endpoints([sys.executable, "-c", FORKING], id, freeze_once_probed)
