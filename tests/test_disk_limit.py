"""Work in progress that outgrows its share of --disk deletes no stored result."""

import json
import subprocess

import pytest

from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet
from lab.rig.programs import STITCH, STITCH_LAB, flags, output
from lab.rig.waiting import wait_until

HISTORY = "--range=1767224990..1767225130"


@pytest.fixture(scope="module")
def recordings(tmp_path_factory):
    """Two calm minutes, and later a burst of requests that make 100 calls in 20 s each."""
    folder = tmp_path_factory.mktemp("recordings")
    Fleet(hosts=3, seconds=120, rate=5000, shape="lean", start=1767225000).record(folder / "calm")
    burst = flags(hosts=6, threads=200, length="24s", calls=100, request="20s")
    output(STITCH_LAB, "crowd", f"--output={folder}/burst", *burst)
    return folder


def history(cluster):
    return cluster.run("windows", "--json", HISTORY), cluster.run("requests", HISTORY)


def store_history(cluster, recordings):
    cluster.run("replay", "--speed=max", str(recordings / "calm"))
    cluster.settle()
    return history(cluster)


def assert_all_is_in_graphs(cluster, recordings):
    inputs = [f"--input={recordings}/{name}" for name in ("calm", "burst")]
    offline = [json.loads(output(STITCH, "audit", "--json", one)) for one in inputs]
    audit = cluster.settle(600)
    for count in "acknowledged", "in_graphs":
        assert audit[count] == sum(one[count] for one in offline)


def test_a_burst_of_slow_requests_becomes_final_beside_the_stored_results(tmp_path, recordings):
    with Cluster(tmp_path, 1, ["--", "--disk=32M"]) as cluster:
        before = store_history(cluster, recordings)
        cluster.run("replay", "--speed=max", str(recordings / "burst"))
        assert_all_is_in_graphs(cluster, recordings)
        assert history(cluster) == before


def test_a_burst_that_cannot_fit_waits_for_a_larger_disk(tmp_path, recordings):
    replay = [STITCH, "replay", "--speed=max", recordings / "burst"]
    with Cluster(tmp_path, 1, ["--", "--disk=10M"]) as cluster:
        before = store_history(cluster, recordings)
        with subprocess.Popen([*replay, f"--cluster={cluster.address}"]) as sender:
            try:
                log = cluster.nodes[0].log
                wait_until(lambda: "--disk is too small" in log.read_text(), "the complaint", 600)
            finally:
                sender.terminate()
        assert history(cluster) == before
    with Cluster(tmp_path, 1, ["--", "--disk=1G"]) as cluster:
        cluster.run(*map(str, replay[1:]))
        assert_all_is_in_graphs(cluster, recordings)
        assert history(cluster) == before
