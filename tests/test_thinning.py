"""Old results are thinned by the stitchers themselves, and still explain their incidents."""

import pytest

from lab.bench.thinning import PART, fill, thin, verdicts
from lab.rig.cluster import Cluster
from lab.rig.waiting import wait_until


@pytest.mark.parametrize("incident", ["lock", "stall"])
def test_an_old_incident_keeps_its_verdict_and_its_examples(tmp_path, incident):
    with Cluster(tmp_path / "c", 1, ["--", "--keep-graphs=1s"]) as cluster:
        fleet = dict(hosts=6, rate=2000, shape="lean", seed=3, incident=incident)
        fill(cluster, PART + 1, incident_from=0.55, incident_to=0.6, **fleet)
        before = verdicts(cluster)
        assert before
        windows = cluster.run("windows", "--json")
        slow = {request["id"] for request in cluster.lines("requests")}
        examples = {one for cause in cluster.json("why")["causes"] for one in cause["examples"]}
        slowest = cluster.lines("requests", "--slowest=1")
        thin(cluster, PART + 1)
        assert verdicts(cluster) == before
        assert cluster.run("windows", "--json") == windows
        left = {request["id"] for request in cluster.lines("requests")}
        assert examples & slow <= left < slow
        assert len(left) < len(slow) / 10
        assert cluster.lines("requests", "--slowest=1") == slowest
        assert cluster.json("show", slowest[0]["id"])["latency_ns"] == slowest[0]["latency_ns"]


def test_a_stored_incident_reads_the_same_after_thinning_and_a_restart(tmp_path):
    with Cluster(tmp_path / "c", 1, ["--", "--keep-graphs=1s"]) as cluster:
        fleet = dict(hosts=6, rate=2000, shape="lean", seed=3, incident="lock")
        fill(cluster, PART + 1, incident_from=0.55, incident_to=0.6, **fleet)
        (row,) = cluster.lines("incidents")
        inside = f"--range={row['began_ns'] / 1e9 + 1}..{row['began_ns'] / 1e9 + 3}"

        def listed():
            return cluster.lines("incidents", inside)

        # Only a stored incident has its end in a range that stops before it.
        wait_until(lambda: [each["ended_ns"] for each in listed()] == [row["ended_ns"]], "storing")
        stored = listed()
        thin(cluster, PART + 1)
        wait_until(lambda: listed() == stored, "the stored incident")
