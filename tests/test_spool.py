"""A real collector while its cluster is away."""

import subprocess
import sys

import pytest

from lab.rig.cluster import Cluster
from lab.rig.processes import running
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until

# Sleeps for random times, so that its events do not compress to nothing.
BUSY = "import random, time\nwhile True: time.sleep(random.random() / 5000)"


@pytest.fixture
def cluster(tracing_works, tmp_path):
    with Cluster(tmp_path / "cluster", 1) as cluster:
        yield cluster


@pytest.fixture
def collect(cluster, tmp_path):
    started = [subprocess.Popen([sys.executable, "-c", BUSY])]

    def start(*flags):
        scope = [f"--pid={started[0].pid}", "--host=one", f"--spool={tmp_path}/spool"]
        command = [STITCH, "collect", f"--cluster={cluster.address}", *scope, *flags]
        started.append(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        assert any("tracing as" in line for line in started[-1].stderr)
        return started[-1]

    yield start
    for process in started:
        process.kill()
        process.wait()


def spooled(tmp_path):
    return list(tmp_path.glob("spool/*.batches"))


def kinds_left(tmp_path):
    return {file.suffix or file.name for file in tmp_path.glob("spool/*")}


def test_the_next_collector_delivers_a_killed_ones_spool(cluster, collect, tmp_path):
    cluster.nodes[0].kill()
    first = collect()
    wait_until(lambda: len(spooled(tmp_path)) >= 3, "batches on disk")
    first.kill()
    first.wait()
    cluster.nodes[0].start()
    second = collect()
    second.terminate()
    assert second.wait() == 0
    audit = cluster.settle()
    assert audit["lost"]["unclean_end"] == 1
    assert (audit["lost"]["spool_full"], audit["unmatched"]["malformed"]) == (0, 0)
    assert audit["acknowledged"] > 1000
    # It has a seal and the secret only if the cluster gave them before it ended.
    assert kinds_left(tmp_path) - {".seal", "secret"} == {".receipt", ".key"}


def test_a_damaged_spool_is_a_counted_loss_and_the_rest_arrives(cluster, collect, tmp_path):
    first = collect()
    # Windows wait only for a stream that is on the roster.
    wait_until(lambda: cluster.json("status")["acknowledged"], "the first batches")
    cluster.nodes[0].kill()
    wait_until(lambda: len(spooled(tmp_path)) >= 5, "batches on disk")
    first.kill()
    first.wait()
    middle = sorted(spooled(tmp_path))[2]
    contents = bytearray(middle.read_bytes())
    contents[-1] ^= 1
    middle.write_bytes(contents)
    cluster.nodes[0].start()
    second = collect()
    second.terminate()
    assert second.wait() == 0
    audit = cluster.settle()
    assert 0 < audit["lost"]["spool_damaged"] < audit["acknowledged"]
    assert audit["balanced"] and audit["unmatched"]["late"] == 0
    assert kinds_left(tmp_path) - {"secret"} == {".receipt", ".key", ".seal"}


def test_a_full_spool_is_a_counted_loss(cluster, collect, tmp_path):
    collector = collect("--spool-size=16K")
    wait_until(lambda: cluster.json("status")["acknowledged"], "the first batches")
    cluster.nodes[0].kill()
    assert any("dropping" in line for line in collector.stderr)
    cluster.nodes[0].start()
    collector.terminate()
    assert collector.wait() == 0
    audit = cluster.settle()
    assert audit["lost"]["spool_full"] > 0
    assert audit["lost"]["unclean_end"] == 0


def test_a_host_that_is_stopped_and_renamed_keeps_its_id(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))

    def ids(name):
        hosts = cluster.json("status")["hosts"]
        return {host["id"] for host in hosts if host["host"] == name and host["acknowledged"]}

    found = []
    with running([sys.executable, "-c", BUSY]) as busy:
        for name in "old", "new":
            flags = f"--cluster={cluster.address}", f"--host={name}", f"--pid={busy.pid}"
            with subprocess.Popen([STITCH, "collect", "--ring-size=256K", *flags]) as collector:
                try:
                    wait_until(lambda name=name: ids(name), "its stream")
                    found.append(ids(name))
                finally:
                    collector.terminate()
    assert found[0] == found[1]
    assert [spool.name for spool in (tmp_path / "stitch/spool").iterdir()] == ["new"]


def test_a_host_that_is_renamed_delivers_its_default_spool(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    spools = tmp_path / "stitch/spool"
    cluster.nodes[0].kill()
    with running([sys.executable, "-c", BUSY]) as busy, running(["sleep", "600"]) as idle:

        def collect(name, pid):
            flags = f"--cluster={cluster.address}", f"--host={name}", f"--pid={pid}"
            command = [STITCH, "collect", "--ring-size=256K", *flags]
            collector = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
            assert any("tracing as" in line for line in collector.stderr)
            return collector

        with collect("old", busy.pid) as collector:
            wait_until(lambda: list(spools.glob("old/*.batches")), "a batch on disk")
            collector.kill()
        cluster.nodes[0].start()
        for name, pid in ("other", idle.pid), ("new", busy.pid):
            with collect(name, pid) as collector:
                collector.terminate()
    assert {spool.name for spool in spools.iterdir()} == {"other", "new"}
    assert cluster.settle()["lost"]["unclean_end"] == 1
    assert any(h["acknowledged"] for h in cluster.json("status")["hosts"] if h["host"] == "old")
