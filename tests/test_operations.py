"""retire, drain, deep-audit and restarts, on real processes."""

import json
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from lab.rig.api import get
from lab.rig.cluster import Cluster
from lab.rig.programs import STITCH, STITCH_LAB
from lab.rig.waiting import wait_until


def fleet(*flags: str) -> list[str]:
    return [STITCH_LAB, "fleet", "--hosts=6", "--seed=3", "--rate=20000", *flags]


@pytest.fixture(scope="module")
def recordings(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("fleet")
    subprocess.run(fleet("--seconds=14", f"--output={folder}"), check=True, capture_output=True)
    return folder


def final_windows(cluster: Cluster) -> list[Any]:
    return [window for window in cluster.lines("windows") if window["final"]]


def test_a_drained_node_leaves_and_the_deep_audit_matches_the_recordings(
    tmp_path: Path, recordings: Path
) -> None:
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        replay = [STITCH, "replay", f"--cluster={cluster.address}", str(recordings)]
        with subprocess.Popen(replay, stdout=subprocess.DEVNULL) as sending:
            wait_until(lambda: final_windows(cluster), "a final window")
            cluster.run("drain", cluster.nodes[0].listen, node=cluster.nodes[0])
            wait_until(lambda: not cluster.nodes[0].alive(), "the drained node to end")
        assert sending.returncode == 0
        assert cluster.settle()["balanced"]
        assert len(cluster.json("status")["nodes"]) == 3
        assert cluster.json("why")["final"]

        # So late in the streams, slicing starts from checkpoints.
        end = final_windows(cluster)[-1]["end_ns"] // 10**9
        flags = [f"--range={end - 2}..{end + 1}", "--list"]
        *runs, summary = cluster.lines("deep-audit", *flags)
        assert summary["passed"] and summary["in_graphs"] > 0 and summary["open"] == 0
        assert sum(run["count"] for run in runs) == summary["events"]
        offline = [STITCH, "deep-audit", f"--input={recordings}", "--json", *flags]
        expected = [json.loads(line) for line in subprocess.check_output(offline).splitlines()]
        assert sorted(map(str, [*runs, summary])) == sorted(map(str, expected))


def test_retiring_silent_hosts_lets_their_windows_seal(tmp_path: Path, recordings: Path) -> None:
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        replay = [STITCH, "replay", f"--cluster={cluster.address}", str(recordings)]
        with subprocess.Popen(replay, stdout=subprocess.DEVNULL) as sending:
            wait_until(lambda: final_windows(cluster), "a final window")
            sending.send_signal(signal.SIGKILL)
        hosts = cluster.json("status")["hosts"]
        assert cluster.json("audit")["open"] > 0
        for host in hosts:
            assert host["host"] in cluster.run("retire", host["host"])
        audit = cluster.settle()
        assert audit["balanced"] and cluster.json("why")["final"]
        summary = cluster.json("deep-audit")
        assert summary["passed"] and summary["events"] > 0 and summary["open"] == 0

        with pytest.raises(RuntimeError, match="no raw events of that host"):
            cluster.run("deep-audit", "--host=nobody")
        with pytest.raises(RuntimeError, match="no host .* has an open stream"):
            cluster.run("retire", hosts[0]["host"])
        with pytest.raises(RuntimeError, match="no other live node"):
            cluster.run("drain", cluster.nodes[0].listen)
        with pytest.raises(RuntimeError, match="no stitcher is at"):
            cluster.run("drain", "127.0.0.1:1")


def test_a_deep_audit_says_that_batches_have_expired(tmp_path: Path, recordings: Path) -> None:
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        cluster.run("replay", str(recordings))
        cluster.settle()
        windows = final_windows(cluster)
        everything = f"--range={windows[0]['end_ns'] // 10**9}..{windows[-1]['end_ns'] // 10**9}"
        assert cluster.json("deep-audit", everything)["passed"]
        newest = max(cluster.nodes[0].data.rglob("batches-*"), key=lambda file: file.name)
        with newest.open("r+b") as file:
            file.truncate(newest.stat().st_size // 2)
        with pytest.raises(RuntimeError, match="have expired"):
            cluster.run("deep-audit", everything)


def test_the_counters_of_the_cluster_do_not_fall_at_a_restart(
    tmp_path: Path, recordings: Path
) -> None:
    with Cluster(tmp_path / "cluster", nodes=3) as cluster:
        node = cluster.nodes[0]

        def scrape(name: str) -> list[float]:
            lines = get(node.http, "/metrics").body.splitlines()
            return [float(line.split()[1]) for line in lines if line.startswith(name + " ")]

        replay = [STITCH, "replay", f"--cluster={cluster.address}", str(recordings)]
        with subprocess.Popen(replay, stdout=subprocess.DEVNULL) as sending:
            wait_until(lambda: final_windows(cluster), "a final window")
            sending.send_signal(signal.SIGKILL)
        counter = "stitch_events_acknowledged_total"
        [before] = wait_until(lambda: scrape(counter), "the counter")
        for member in cluster.nodes:
            member.kill()
        node.start()
        wait_until(lambda: scrape("stitch_ready") == [1], "the restart")
        assert all(value >= before for value in scrape(counter))
        for member in cluster.nodes[1:]:
            member.start()
        assert wait_until(lambda: scrape(counter), "the counter")[0] >= before
