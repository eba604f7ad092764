"""A host that falls silent, is passed or retired, and returns with its events."""

import json
import subprocess

import pytest

from lab.rig.api import get
from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet
from lab.rig.programs import STITCH, output
from lab.rig.waiting import wait_until

START = 1767225601
SECONDS = 8


def shapes(requests):
    return sorted([(hop["host"], hop["tier"]) for hop in each["hops"]] for each in requests)


def digests(cluster):
    return {row["start_ns"]: row["digest"] for row in cluster.lines("windows") if row["stored"]}


@pytest.mark.parametrize("index, retired", [(0, False), (1, False), (2, False), (1, True)])
def test_results_and_a_supplement_have_each_hop_once(tmp_path, index, retired):
    folder = tmp_path / "in"
    events = Fleet(hosts=3, seconds=SECONDS, seed=4, rate=2000, start=START).record(folder)[
        "events"
    ]
    offline = output(STITCH, "requests", "--json", f"--input={folder}").splitlines()
    others = sorted(map(str, folder.glob("*.stitch")))
    late = others.pop(index)
    flags = [] if retired else ["--", "--wait-for-hosts=2s"]
    with Cluster(tmp_path / "cluster", 1, flags=flags) as cluster:
        replay = [STITCH, "replay", f"--cluster={cluster.address}", "--speed=0.1", late]
        with subprocess.Popen(replay) as sending:
            wait_until(lambda: cluster.json("status")["acknowledged"], "the first batches")
            sending.kill()
        host = cluster.json("status")["hosts"][0]["host"]
        cluster.run("replay", "--speed=max", *others)
        if retired:
            cluster.run("retire", host)
        end = (START + SECONDS) * 10**9
        wait_until(
            lambda: (cluster.json("status")["stored_before_ns"] or 0) >= end, "stored windows"
        )
        stored = digests(cluster)
        assert cluster.json("why")["final"] == retired
        assert host in cluster.run("why")

        wait_until(lambda: "late_for_now" in cluster.json("audit"), "the tail")
        counter = 'stitch_events_unmatched_total{reason="late"} 0'
        assert counter in get(cluster.nodes[0].http, "/metrics").body.splitlines()

        cluster.run("replay", "--speed=max", late)
        audit = cluster.settle()
        assert audit["balanced"] and audit["acknowledged"] == events
        assert cluster.json("why")["final"]
        whole = shapes(map(json.loads, offline))
        if retired:
            assert audit["unmatched"]["late"] > 0
            assert stored.items() <= digests(cluster).items()
            assert shapes(cluster.lines("requests")) != whole
        else:
            for question in ["windows"], ["requests", "--origin=all"], ["services"]:
                plain = output(STITCH, *question, "--json", f"--input={folder}").splitlines()
                assert cluster.lines(*question) == list(map(json.loads, plain))
            assert audit["unmatched"]["late"] == 0
        assert shapes(cluster.lines("requests", "--late")) == whole
        request = max(cluster.lines("requests", "--late"), key=lambda each: len(each["hops"]))
        assert shapes([cluster.json("show", request["id"])]) == shapes([request])
        assert all(tier for shape in shapes(cluster.lines("requests")) for _, tier in shape)
