"""The upgrade from the last release under load, with the stitchers or the collectors first."""

import json
import os
import signal
import subprocess
import tarfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

import pytest

from lab.rig.cluster import Cluster
from lab.rig.hosts import start_traced
from lab.rig.network import free_port
from lab.rig.processes import running
from lab.rig.programs import STITCH, output
from lab.rig.waiting import wait_until
from tests.test_stored_formats import ARCHIVES, assert_holds

RELEASE = os.environ.get("FROM", "661f9185")  # 0.6.0.
# One tier on one host. With a second port it calls that for each request.
SERVER = """
import socket, sys
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
print(flush=True)
sys.stdin.readline()
below = [socket.create_connection(("127.0.0.1", int(port))) for port in sys.argv[2:]]
client = listener.accept()[0]
while client.recv(9):
    for server in below:
        server.sendall(b"ask")
        server.recv(9)
    client.sendall(b"done")
"""
# Asks until its input ends, and prints how often.
CLIENT = """
import select, socket, sys
server, count = socket.create_connection(("127.0.0.1", int(sys.argv[1]))), 0
while not select.select([sys.stdin], [], [], 0.001)[0]:
    server.sendall(b"ask")
    count += bool(server.recv(9))
print(count)
"""
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}


@pytest.fixture(scope="module")
def released():
    build = Path(__file__).resolve().parents[1] / "tools/build-release"
    return subprocess.check_output([build, RELEASE], text=True).strip()


def ask(program, cluster, *question):
    lines = output(program, *question, "--json", f"--cluster={cluster.address}").splitlines()
    return [json.loads(line) for line in lines]


def await_final(cluster, time_ns):
    def final():
        try:
            return (cluster.json("status")["final_before_ns"] or 0) >= time_ns
        except RuntimeError:
            return False

    wait_until(final, "the windows to become final")


def upgrade(node):
    node.signal(signal.SIGTERM)
    wait_until(lambda: not node.alive(), "a stitcher to end")
    node.command[0] = STITCH
    node.start()


def is_ready(node):
    try:
        urllib.request.urlopen(f"http://{node.http}/readyz?repaired=true", timeout=30).close()
    except OSError:
        return False
    return True


def assert_refuses(program, node):
    def files():
        return {path: path.read_bytes() for path in node.data.iterdir()}

    before = files()
    result = subprocess.run([program, *node.command[1:]], capture_output=True, timeout=60)
    assert result.returncode != 0 and b"the data folder has format" in result.stderr
    assert files() == before


def test_nothing_is_lost_and_old_results_read_as_before(
    released, tracing_works, tmp_path, monkeypatch
):
    with tarfile.open(ARCHIVES / "0.1.0.tar.xz") as archive:
        archive.extractall(tmp_path / "stored")
    fleet = json.loads((tmp_path / "stored/expected.json").read_text())["fleet"]
    with ExitStack() as stack:
        monkeypatch.setattr("lab.rig.cluster.STITCH", released)
        cluster = stack.enter_context(Cluster(tmp_path / "cluster", nodes=3))
        front, back = free_port(), free_port()
        collectors = [
            start_traced(
                stack, ["/usr/bin/python3", "-c", SERVER, *ports], released, cluster, tier
            )[1]
            for tier, ports in (("back", [back]), ("front", [front, back]))
        ]
        replay = [
            released,
            "replay",
            "--shift",
            f"--cluster={cluster.address}",
            tmp_path / "stored/fleet",
        ]
        replaying = stack.enter_context(running(replay))
        client = stack.enter_context(running(["/usr/bin/python3", "-c", CLIENT, front], **PIPES))
        before = (int(time.time()) + 6) * 10**9
        await_final(cluster, before)
        questions = [(name, f"--range=..{before / 1e9}") for name in ("windows", "requests")]
        stored = [ask(released, cluster, *question) for question in questions]
        assert len(stored[1]) > 500
        example = stored[1][-1]["id"]
        shown = ask(released, cluster, "show", example)

        # The first new stitcher stops the others, for long enough that the collectors must spool.
        monkeypatch.undo()
        first, *others = cluster.nodes
        upgrade(first)
        wait_until(lambda: not any(node.alive() for node in others), "the old stitchers to end")
        wait_until(lambda: list(cluster.data.glob("front/*.batches")), "a spool")
        wait_until(lambda: is_ready(first), "a rolling update to go on")
        left = cluster.json("status", node=first)["not_upgraded"]
        assert sorted(left) == sorted(node.listen for node in others)
        first.kill()
        assert_refuses(released, first)
        for node in cluster.nodes:
            upgrade(node)
        await_final(cluster, time.time_ns())

        # From now on stitchers can be replaced one at a time.
        for node in cluster.nodes:
            wait_until(lambda: not cluster.json("status")["repairing"], "every copy")
            node.kill()
            node.start()
            await_final(cluster, time.time_ns())

        asked = int(client.communicate()[0])
        assert replaying.wait(120) == 0
        for collector in collectors:
            collector.terminate()
            assert collector.wait(60) == 0
        audit = cluster.settle()
        assert audit["balanced"] and not any(audit["lost"].values())
        assert audit["unmatched"]["malformed"] == audit["unmatched"]["late"] == 0

        ours = cluster.lines("requests", "--entry=front")
        assert len(ours) == asked
        assert {tuple(hop["tier"] for hop in request["hops"]) for request in ours} == {
            ("front", "back")
        }
        assert len(cluster.lines("requests")) == asked + fleet["requests"]
        for program in STITCH, released:
            assert_holds([ask(program, cluster, *question) for question in questions], stored)
            assert_holds(ask(program, cluster, "show", example), shown)


def test_a_collector_that_is_upgraded_first_loses_nothing(
    released, tracing_works, tmp_path, monkeypatch
):
    with ExitStack() as stack:
        monkeypatch.setattr("lab.rig.cluster.STITCH", released)
        cluster = stack.enter_context(Cluster(tmp_path / "cluster", nodes=1))
        monkeypatch.undo()
        port = free_port()
        server = ["/usr/bin/python3", "-c", SERVER, port]
        collector = start_traced(stack, server, STITCH, cluster, "front")[1]
        client = stack.enter_context(running(["/usr/bin/python3", "-c", CLIENT, port], **PIPES))

        def has_answered():
            taken = any(
                host["acknowledged"] for host in ask(released, cluster, "status")[0]["hosts"]
            )
            return taken or "cannot go on" in (cluster.data / "front.log").read_text()

        wait_until(has_answered, "the old stitcher to take or refuse a batch")
        upgrade(cluster.nodes[0])
        await_final(cluster, time.time_ns())
        asked = int(client.communicate()[0])
        collector.terminate()
        assert collector.wait(60) == 0
        audit = cluster.settle()
        assert audit["balanced"] and not any(audit["lost"].values())
        assert len(cluster.lines("requests", "--entry=front")) == asked
