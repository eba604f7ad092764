"""`status` and `doctor` say why a process is not read."""

import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
import tls_servers

from lab.rig.cluster import Cluster
from lab.rig.hosts import collect_command
from lab.rig.network import free_port, listening
from lab.rig.processes import running
from lab.rig.programs import STITCH, output
from lab.rig.waiting import wait_until
from lab.suite.middle import build_go

LIBRARY = next(Path("/usr/lib").glob("*-linux-gnu/libssl.so.3"))
# TLS passes through it, and it has no library for that.
RELAY = """import select, socket, sys
port, far = map(int, sys.argv[1:])
listener, peers = socket.create_server(("127.0.0.1", port)), {}
while True:
    ready = select.select([listener, *peers], [], [])[0][0]
    if ready is listener:
        one, other = listener.accept()[0], socket.create_connection(("127.0.0.1", far))
        peers |= {one: other, other: one}
        continue
    try:
        if data := ready.recv(1 << 16):
            peers[ready].sendall(data)
            continue
    except OSError:
        pass
    peers.pop(peers[ready]).close()
    peers.pop(ready).close()"""


def damaged(path, old, new):
    """Gives a symbol or a function another name, as a later release might."""
    path.write_bytes(path.read_bytes().replace(old, new))
    return path


@pytest.fixture
def stack(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    output(*tls_servers.MAKE_PEM.split(), stderr=subprocess.DEVNULL)
    with ExitStack() as entered:
        yield entered


def serve(stack, port, *command):
    server = stack.enter_context(running(command))
    wait_until(lambda: listening(port), "the server")
    return server


def unknown_go(stack, folder, port):
    program = build_go(Path(__file__).with_name("wrapped_tls"), folder / "later")
    damaged(Path(program), b"runtime.execute\0", b"runtime.perform\0")
    return serve(stack, port, program, "none", port, tls_servers.PEM)


def status_of(stack, folder, server, use, reason):
    """Its text and the collector's log, once the host cannot see some TLS for that reason alone."""
    cluster, log = stack.enter_context(Cluster(folder / "cluster", nodes=1)), folder / "log"
    collect = collect_command(cluster.address, folder / "spool", "web", f"--pid={server.pid}")
    stack.enter_context(running(collect, stderr=stack.enter_context(log.open("w"))))

    def noticed():
        use()
        return [host for host in cluster.json("status")["hosts"] if "tls" in host["blind"]]

    assert wait_until(noticed, "TLS that is not read")[0]["unread"] == [reason]
    return cluster.run("status"), log.read_text()


def test_status_does_not_advise_go_for_a_go_program_that_it_does_not_know(stack, tmp_path):
    server = unknown_go(stack, tmp_path, port := free_port())
    curl = "curl", "-sk", *[f"https://127.0.0.1:{port}/items"] * 2
    text, log = status_of(stack, tmp_path, server, lambda: output(*curl), "unknown_code")
    assert "its build of Go or OpenSSL" in text and "proxy" not in text
    assert f"TLS on port {port} (pid {server.pid}) are not seen: its build" in log


def test_status_says_that_no_known_library_ends_some_tls(stack, tmp_path):
    far, port = free_port(), free_port()
    serve(stack, far, sys.executable, tls_servers.__file__, "threads", far)
    relay = serve(stack, port, sys.executable, "-c", RELAY, port, far)
    text, log = status_of(stack, tmp_path, relay, lambda: tls_servers.call(port), "other_library")
    assert "neither OpenSSL nor Go's" in text
    assert f"TLS on port {port} (pid {relay.pid})" in log


def test_doctor_says_which_programs_it_reads_and_why_not_the_others(stack, tmp_path):
    unknown_go(stack, tmp_path, free_port())
    library = shutil.copy(LIBRARY, tmp_path)
    command = "env", f"LD_LIBRARY_PATH={tmp_path}", sys.executable, tls_servers.__file__
    serve(stack, port := free_port(), *command, "threads", port)
    said = output(STITCH, "doctor")
    assert f"ok       reads the TLS of {library}\n" in said
    assert f"TLS of {tmp_path}/later: its scheduler is of an unknown version\n" in said
