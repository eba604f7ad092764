"""Picking requests by where they went and who sent them."""

from collections import Counter

import pytest

from tests.replays import lines, record_lock_incident, replayed, stitch


@pytest.fixture(scope="module")
def recordings(tmp_path_factory):
    return record_lock_incident(tmp_path_factory.mktemp("recordings"), "--hosts=9", "--rate=4000")


@pytest.fixture(scope="module")
def cluster(recordings, tmp_path_factory):
    with replayed(recordings, tmp_path_factory.mktemp("cluster"), nodes=2) as started:
        yield started


def test_requests_can_be_picked_by_where_they_went(recordings, cluster):
    requests = lines("requests", "--input", recordings)
    ranked = sorted(requests, key=lambda request: (-request["latency_ns"], request["id"]))
    root, last = requests[900]["hops"][0], requests[900]["hops"][-1]
    for flag, passes in {
        f"--host={last['host']}": lambda hops: any(hop["host"] == last["host"] for hop in hops),
        f"--client={root['client']}": lambda hops: hops[0]["client"] == root["client"],
        "--failed": lambda hops: hops[0].get("failed"),
    }.items():
        for source in (["--input", recordings], ["--cluster", cluster.address]):
            assert lines("requests", *source, flag) == [r for r in requests if passes(r["hops"])]
            slowest = [request for request in ranked if passes(request["hops"])][:20]
            assert lines("requests", *source, flag, "--slowest=20") == slowest


def test_why_can_be_asked_of_one_host(recordings, cluster):
    requests = lines("requests", "--input", recordings)
    culprit = cluster.json("why")["causes"][0]["host"]
    why = cluster.json("why", f"--host={culprit}")
    assert why["causes"][0]["host"] == culprit
    windows = range(why["range"]["from_ns"] // 500_000_000, why["range"]["to_ns"] // 500_000_000)
    there = [r for r in requests if any(hop["host"] == culprit for hop in r["hops"])]
    assert why["range"]["requests"] == sum(int(r["id"][:-16], 16) in windows for r in there)


@pytest.mark.parametrize(
    "command, flag, nearest",
    [
        ("windows", "--entry=Gateway", "gateway"),
        ("stacks", "--entry=gate", "gateway"),
        ("requests", "--tier=ledgers", "ledger"),
        ("services", "--tier=Ledger", "ledger"),
        ("profile", "--entry=gatway", "gateway"),
        ("why", "--host=Order_2", "order-2"),
    ],
)
def test_a_name_that_nothing_has_gets_the_nearest(recordings, cluster, command, flag, nearest):
    for source in (["--input", recordings], ["--cluster", cluster.address]):
        assert f": {nearest}" in stitch(command, *source, flag, code=1)


def test_recordings_and_a_cluster_sum_alike(recordings, cluster):
    requests = lines("requests", "--input", recordings)
    hops = Counter(hop["tier"] for request in requests for hop in request["hops"])
    cause = cluster.json("why")["causes"][0]
    for source in (["--input", recordings], ["--cluster", cluster.address]):
        assert {edge["callee"]: edge["calls"] for edge in lines("services", *source)} == hops
        (against,) = lines("why", *source, f"--host={cause['host']}", "--against=peers")
        for first in lines("profile", *source, "--percentile=99")[0], against["causes"][0]:
            assert (first["lock"], first["holder"]["thread"]) == (cause["lock"], "compactor")


def test_incidents_lists_what_why_tells(recordings, cluster):
    why = cluster.json("why")
    for source in (["--input", recordings], ["--cluster", cluster.address]):
        (incident,) = lines("incidents", *source)
        for field in ("state", "began_ns", "ended_ns", "entry", "endpoint"):
            assert incident[field] == why[field]
        assert incident["verdict"].startswith(why["verdict"])
        assert "held by compactor" in stitch("incidents", *source)


@pytest.mark.parametrize(
    "flag, message", [("--client=db-1", "is not an address"), ("--trace-id=12", "not a trace id")]
)
def test_a_bad_selector_gets_a_clear_error(cluster, flag, message):
    assert message in stitch("requests", "--cluster", cluster.address, flag, code=2)
