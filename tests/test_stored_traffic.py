"""Real servers' traffic, in the data folder of each release, which was killed in mid-stream.

Unlike simulated hosts, releases slice and blame it differently. A release adds its own archive with
`make stored`, and it is never rewritten.
"""

import hashlib
from pathlib import Path

import pytest

from lab.rig.cluster import Cluster
from tests.test_stored_formats import KEEP, assert_holds, final_answers, unpack

ARCHIVES = Path(__file__).with_name("stored") / "traffic"
ENTRY = "front"
# The start of the SHA-256 of what each release itself prints for `stacks` of its final range.
STACKS = {"0.1.0.tar.xz": "d081d8c6eea8ee67", "0.2.0.tar.xz": "29113e08b32b5004"}


def stacks(cluster, end_ns):
    return hashlib.sha256(cluster.run("stacks", f"--range=..{end_ns / 1e9}").encode()).hexdigest()


def outcome(cluster, final_ns, *flags):
    """Of a settled cluster, so with the windows that were not yet sealed in its archive."""
    requests = cluster.lines("requests", *flags)
    return {
        "events": cluster.json("audit")["acknowledged"],
        "requests": sum(each["hops"][0]["tier"] == ENTRY for each in requests),
        "stacks": stacks(cluster, final_ns),
    }


@pytest.mark.parametrize("archive", sorted(ARCHIVES.glob("*.tar.xz")), ids=lambda path: path.name)
def test_final_requests_stay_and_the_audit_balances(archive, tmp_path):
    expected = unpack(archive, tmp_path)
    with Cluster(tmp_path / "cluster", 1, KEEP) as cluster:
        for host in expected["hosts"]:
            cluster.run("retire", host)
        audit = cluster.settle(30)
        assert audit["balanced"]
        assert max(audit["unmatched"].values()) < audit["acknowledged"]

        assert len(expected["answers"]["requests"]) > 100
        assert_holds(final_answers(cluster, expected["final_ns"]), expected["answers"])
        for request, shown in expected["shown"].items():
            assert_holds(cluster.json("show", request), shown)
        # Archives have this from 0.4.0 on.
        # The last half second of a retired host is in its supplement.
        assert_holds(outcome(cluster, expected["final_ns"], "--late"), expected.get("outcome", {}))


@pytest.mark.parametrize("name", STACKS)
def test_final_blame_stays_when_a_new_disk_rolls_it_up_again(name, tmp_path):
    final_ns = unpack(ARCHIVES / name, tmp_path)["final_ns"]
    for _ in range(2):
        with Cluster(tmp_path / "cluster", 1, KEEP) as cluster:
            assert stacks(cluster, final_ns).startswith(STACKS[name])
        for rollup in tmp_path.rglob("result-rollup-*"):
            rollup.unlink()
