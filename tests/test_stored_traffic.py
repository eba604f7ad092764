"""Real servers' traffic, in the data folder of each release, which was killed in mid-stream.

Unlike simulated hosts, releases slice and blame it differently. A release adds its own archive with
`python3 -m tests.test_stored_traffic VERSION FOLDER..`, from folders of recordings that last
16 s or more. An archive is never rewritten.
"""

import hashlib
import json
import sys
import tarfile
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from lab.rig.cluster import Cluster
from lab.rig.processes import running
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until
from tests.test_stored_formats import KEEP, assert_holds, final_answers, unpack

ARCHIVES = Path(__file__).with_name("stored") / "traffic"
SHOWN = 40
# The start of the SHA-256 of what each release itself prints for `stacks` of its final range.
STACKS = {"0.1.0.tar.xz": "d081d8c6eea8ee67", "0.2.0.tar.xz": "29113e08b32b5004"}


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


@pytest.mark.parametrize("name", STACKS)
def test_final_blame_stays_when_a_new_disk_rolls_it_up_again(name, tmp_path):
    period = f"--range=..{unpack(ARCHIVES / name, tmp_path)['final_ns'] / 1e9}"
    for _ in range(2):
        with Cluster(tmp_path / "cluster", 1, KEEP) as cluster:
            stacks = cluster.run("stacks", period)
        assert hashlib.sha256(stacks.encode()).hexdigest().startswith(STACKS[name])
        for rollup in tmp_path.rglob("result-rollup-*"):
            rollup.unlink()


def examples(requests):
    """The slowest, and the first with each kind of blame."""
    ordered = sorted(requests, key=lambda request: -request["latency_ns"])
    kinds = {(row["tier"], row["kind"]): r for r in reversed(ordered) for row in r["blame"]}
    return [request["id"] for request in [*kinds.values(), *ordered][:SHOWN]]


def write_archive(version, recordings):
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        folder = Path(name)
        cluster = stack.enter_context(Cluster(folder / "cluster", 1, [*KEEP, "--keep-events=0s"]))
        for path in recordings:
            replay = [STITCH, "replay", "--shift", f"--cluster={cluster.address}", path]
            stack.enter_context(running(replay))
        final_ns = (int(time.time()) + 12) * 10**9
        wait_until(lambda: (cluster.json("status")["final_before_ns"] or 0) >= final_ns, "a seal")
        hosts = sorted({host["host"] for host in cluster.json("status")["hosts"]})
        cluster.nodes[0].kill()
        stack.close()
        for log in folder.glob("cluster/*.log"):
            log.unlink()
        with tarfile.open(ARCHIVES / f"{version}.tar.xz", "x:xz") as archive:
            archive.add(folder, ".")
            with Cluster(folder / "cluster", 1, KEEP) as cluster:
                answers = final_answers(cluster, final_ns)
                shown = {one: cluster.json("show", one) for one in examples(answers["requests"])}
            expected = {"hosts": hosts, "final_ns": final_ns, "answers": answers, "shown": shown}
            (folder / "expected.json").write_text(json.dumps(expected))
            archive.add(folder / "expected.json", "expected.json")


if __name__ == "__main__":
    write_archive(sys.argv[1], sys.argv[2:])
