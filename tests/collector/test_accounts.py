"""What `status`, `audit` and the metrics say of real collectors, and of losses with no number."""

import shutil
import subprocess
import time
import urllib.request

import pytest

from lab.rig.cluster import Cluster
from lab.rig.waiting import wait_until
from tests.collector.live import collecting


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        yield cluster


def test_a_collector_that_dies_as_it_starts_is_counted_with_its_host_and_time(cluster, tmp_path):
    with collecting(cluster, tmp_path / "web") as collector:
        collector.kill()
        died = time.time_ns()
    with collecting(cluster, tmp_path / "web"):
        back = time.time_ns()
    audit = cluster.settle()
    assert audit["lost"]["unclean_end"] == 1
    [missing] = audit["missing"]
    assert (missing["host"], missing["reason"]) == ("web", "unclean_end")
    assert missing["from_ns"] < died < missing["to_ns"] < back
    assert cluster.json("status")["missing"] == [missing]
    assert "web" in cluster.run("audit").partition("may be missing")[2]


def test_status_and_metrics_tell_of_the_collectors_that_name_this_cluster(cluster, tmp_path):
    ours = "--cluster-id=" + cluster.json("status")["cluster_id"]
    with (
        collecting(cluster, tmp_path / "astray", "--cluster-id=0123456789abcdef") as astray,
        collecting(cluster, tmp_path / "web", ours, "--kernel-only"),
    ):
        wait_until(lambda: any(h["blind"] for h in cluster.json("status")["hosts"]), "a batch")
        astray.kill()
        [host] = cluster.json("status")["hosts"]
        assert host["version"] == cluster.json("status")["nodes"][0]["version"]
        assert "messages" in host["blind"]
        assert "web cannot see" in cluster.run("status")
        with urllib.request.urlopen(f"http://{cluster.nodes[0].http}/metrics") as metrics:
            lines = metrics.read().decode().splitlines()
        assert 'stitch_host_blind{host="web",what="messages"} 1' in lines
        assert f'stitch_host_info{{host="web",version="{host["version"]}"}} 1' in lines
    with pytest.raises(RuntimeError, match="16 hexadecimal digits"):
        cluster.run("collect", "--cluster-id=production", "--", "true")


def test_a_restore_is_reported_though_no_collector_is_left_to_tell(tmp_path):
    data = tmp_path / "cluster"
    Cluster(data, nodes=1).close()
    subprocess.run(["cp", "-a", data, tmp_path / "copy"], check=True)
    with Cluster(data, nodes=1) as cluster:
        with collecting(cluster, tmp_path / "web"):
            ran = time.time_ns()
        assert cluster.settle()["missing"] == []
    shutil.rmtree(data)
    (tmp_path / "copy").rename(data)
    with Cluster(data, nodes=1) as cluster:
        [missing] = wait_until(lambda: cluster.settle()["missing"], "the restore", 20)
    assert (missing["host"], missing["reason"]) == (None, "restore")
    assert (missing["from_ns"] or 0) < ran < missing["to_ns"]
