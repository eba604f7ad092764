"""Picking requests by where they went and who sent them."""

import json
import subprocess

import pytest

from lab.cluster import STITCH, STITCH_LAB, Cluster


def lines(*arguments):
    done = subprocess.run([STITCH, *arguments, "--json"], capture_output=True, check=True)
    return [json.loads(line) for line in done.stdout.splitlines()]


@pytest.fixture(scope="module")
def recordings(tmp_path_factory):
    """With a lock incident."""
    folder = tmp_path_factory.mktemp("recordings")
    flags = "--hosts 9 --seconds 10 --seed 3 --shape lean --rate 4000".split()
    subprocess.run([STITCH_LAB, "fleet", *flags, "--output", folder], check=True)
    return folder


@pytest.fixture(scope="module")
def requests(recordings):
    return lines("requests", "--input", recordings)


@pytest.fixture(scope="module")
def cluster(recordings, tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), nodes=2) as started:
        started.json("replay", "--speed", "max", str(recordings))
        started.settle()
        yield started


def test_requests_can_be_picked_by_where_they_went(recordings, cluster, requests):
    ranked = sorted(requests, key=lambda request: (-request["latency_ns"], request["id"]))
    root, last = requests[900]["hops"][0], requests[900]["hops"][-1]
    for flag, passes in {
        f"--host={last['host']}": lambda hops: any(hop["host"] == last["host"] for hop in hops),
        f"--client={root['client']}": lambda hops: hops[0]["client"] == root["client"],
        "--tier=nothing": lambda hops: False,
        "--failed": lambda hops: hops[0].get("failed"),
    }.items():
        for source in (["--input", recordings], ["--cluster", cluster.address]):
            assert lines("requests", *source, flag) == [r for r in requests if passes(r["hops"])]
            slowest = [request for request in ranked if passes(request["hops"])][:20]
            assert lines("requests", *source, flag, "--slowest=20") == slowest


def test_why_can_be_asked_of_one_host(cluster, requests):
    culprit = cluster.json("why")["causes"][0]["host"]
    why = cluster.json("why", f"--host={culprit}")
    assert why["causes"][0]["host"] == culprit
    windows = range(why["range"]["from_ns"] // 500_000_000, why["range"]["to_ns"] // 500_000_000)
    there = [r for r in requests if any(hop["host"] == culprit for hop in r["hops"])]
    assert why["range"]["requests"] == sum(int(r["id"][:-16], 16) in windows for r in there)
    assert "passed through there" in cluster.json("why", "--host=nothing")["note"]


@pytest.mark.parametrize(
    "flag, message", [("--client=db-1", "is not an address"), ("--trace-id=12", "not a trace id")]
)
def test_a_bad_selector_gets_a_clear_error(cluster, flag, message):
    command = STITCH, "requests", "--cluster", cluster.address, flag
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 2 and message in done.stderr
