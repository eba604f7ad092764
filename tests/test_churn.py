"""Real collectors that are replaced or doubled, a copied stitcher, and a full etcd."""

import json
import os
import shutil
import signal
import subprocess

import pytest

from lab.rig.api import get
from lab.rig.cluster import Cluster
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(8 << 20))
        running = Cluster(tmp_path_factory.mktemp("churn") / "cluster", 2)
    with running:
        yield running


@pytest.fixture
def start():
    started = []

    def run(*command):
        started.append(subprocess.Popen(command, stdout=-1, stderr=-1, text=True, process_group=0))
        return started[-1]

    yield run
    for process in reversed(started):
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGTERM)
        process.wait()


@pytest.fixture
def collect(tracing_works, cluster, start, tmp_path):
    def run(host, spool, pid):
        flags = [f"--host={host}", f"--spool={tmp_path / spool}", f"--pid={pid}", "--ring-size=64K"]
        return start(STITCH, "collect", f"--cluster={cluster.address}", *flags)

    return run


def states(cluster, host):
    rows = cluster.json("status")["hosts"]
    return sorted(row["state"] for row in rows if row["host"] == host and row["acknowledged"])


def busy(start):
    return start("sh", "-c", "while :; do sleep 0.05; done & echo $!; wait")


def test_a_collector_with_an_empty_spool_ends_its_predecessors_stream(cluster, collect, start):
    traced = busy(start).pid
    first = collect("pod", "first", traced)
    wait_until(lambda: states(cluster, "pod") == ["open"], "the first stream")
    first.kill()
    first.wait()
    killed_at = cluster.json("status")["now_ns"]
    collect("pod", "second", traced)
    wait_until(lambda: states(cluster, "pod") == ["open", "replaced"], "the change", 30)
    wait_until(lambda: (cluster.json("status")["final_before_ns"] or 0) > killed_at, "the seal", 30)
    assert cluster.json("status")["lost"]["unclean_end"] == 1
    assert "replaced" in cluster.run("status")


def test_a_second_collector_is_refused_only_for_the_same_processes(cluster, collect, start):
    parent = busy(start)
    child = int(parent.stdout.readline())
    collect("outer", "outer", parent.pid)
    wait_until(lambda: states(cluster, "outer") == ["open"], "the first stream")
    inner = collect("inner", "inner", child)
    assert inner.wait(60) == 1
    assert 'of host "outer"' in inner.stderr.read()
    collect("outer", "beside", busy(start).pid)
    wait_until(lambda: states(cluster, "outer") == ["open", "open"], "another scope's stream")
    assert states(cluster, "inner") == []


def test_a_copy_of_a_data_folder_ends_for_good_and_changes_nothing(cluster, tmp_path):
    original = cluster.nodes[0]
    epoch = cluster.json("status")["epoch"]
    (tmp_path / "copy").mkdir()
    shutil.copy(original.data / "identity", tmp_path / "copy")
    etcd = ",".join(member.listen for member in cluster.etcd)
    flags = [f"--data={tmp_path}/copy", "--listen=127.0.0.1:0", "--http=127.0.0.1:0"]
    copy = subprocess.run(
        [STITCH, "serve", f"--etcd={etcd}", *flags], capture_output=True, text=True, timeout=60
    )
    assert copy.returncode == 2
    assert f"the stitcher at {original.listen}" in copy.stderr
    assert cluster.json("status")["epoch"] == epoch


def test_a_full_etcd_shows_in_the_status_the_metrics_and_an_export(cluster, collect, start):
    def etcdctl(*arguments, value=None):
        command = ["etcdctl", f"--endpoints={cluster.etcd[0].listen}", *arguments]
        return subprocess.run(command, input=value, capture_output=True)

    collect("steady", "steady", busy(start).pid)
    wait_until(lambda: states(cluster, "steady") == ["open"], "the stream")
    assert cluster.json("status")["meta_store_writable"]
    wait_until(
        lambda: b"space exceeded" in etcdctl("put", "x", value=b"x" * 10**6).stderr, "etcd"
    )
    wait_until(lambda: "takes no writes" in cluster.run("status"), "the status to say so")
    # Nothing becomes final, so nothing is sent there.
    receiver = f"--endpoint=http://{cluster.nodes[0].http}"
    export = start(STITCH, "otlp", f"--cluster={cluster.address}", "--follow", receiver)
    for node in cluster.nodes:
        assert "\nstitch_meta_store_writable 0\n" in get(node.http, "/metrics").body
    assert any("etcd is unreachable or full" in line for line in export.stderr)
    export.kill()
    revision = json.loads(etcdctl("del", "x", "--write-out=json").stdout)["header"]["revision"]
    etcdctl("compact", "--physical", str(revision))
    etcdctl("defrag", "--cluster")
    etcdctl("alarm", "disarm")
    wait_until(lambda: cluster.json("status")["meta_store_writable"], "writes to work again")
