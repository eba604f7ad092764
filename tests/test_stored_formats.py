"""What each release stored must open whole in every later one.

A release adds its own archive with `make stored`, and it is never rewritten. One more, of 0.3.0
with checkpoints of version 7, keeps that reader tested.
"""

import json
import subprocess
import tarfile
from pathlib import Path

import pytest

from lab.bench.thinning import PART
from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet
from lab.rig.ports import borrow_ports, return_ports
from lab.rig.processes import running
from lab.rig.programs import STITCH, run
from lab.rig.waiting import wait_until
from tests.replays import KEEP

ARCHIVES = Path(__file__).with_name("stored")


def unpack(path, folder):
    """Returns what the archive expects."""
    with tarfile.open(path) as archive:
        archive.extractall(folder)
    # `up` goes back to the ports that the folder was made with, which may be taken here.
    layout = folder / "cluster/layout.json"
    return_ports(port := borrow_ports())
    layout.write_text(json.dumps(json.loads(layout.read_text()) | {"port": port}))
    return json.loads((folder / "expected.json").read_text())


@pytest.fixture(params=sorted(ARCHIVES.glob("*.tar.xz")), ids=lambda path: path.name)
def stored(request, tmp_path):
    return tmp_path, unpack(request.param, tmp_path)


def dump(recording):
    output = subprocess.check_output([STITCH, "dump", "--json", recording], text=True)
    return [json.loads(line) for line in output.splitlines()]


def assert_holds(now, then):
    """A later release may add fields."""
    if isinstance(then, dict):
        for name in then:
            assert_holds(now[name], then[name])
    elif isinstance(then, list):
        assert len(now) == len(then)
        for pair in zip(now, then):
            assert_holds(*pair)
    else:
        assert now == then


def final_answers(cluster, end_ns):
    period = f"--range=..{end_ns / 1e9}"
    return {name: cluster.lines(name, period) for name in ("windows", "requests")}


def deliver_spool(folder):
    """The next collector traces a sleeping process, and so adds no events of its own."""
    with Cluster(folder / "receiver", 1) as cluster, subprocess.Popen(["sleep", "600"]) as idle:
        flags = [f"--cluster={cluster.address}", f"--spool={folder}/spool", f"--pid={idle.pid}"]
        with subprocess.Popen([STITCH, "collect", *flags], stderr=subprocess.PIPE) as collector:
            assert any(b"tracing as" in line for line in collector.stderr)
            collector.terminate()
        idle.kill()
        return cluster.settle()


def test_a_recording_gives_the_same_events(stored):
    folder, expected = stored
    assert len(expected["recording"]) > 1000
    assert_holds(dump(folder / "python.stitch"), expected["recording"])


def test_a_spool_is_delivered_whole(stored, tracing_works):
    folder, expected = stored
    audit = deliver_spool(folder)
    assert audit["acknowledged"] == expected["spooled"] > 1000
    assert audit["unmatched"]["malformed"] == 0


def test_a_data_folder_keeps_its_results_and_goes_on(stored):
    """The stitcher was killed in mid-stream, so its log and checkpoints are needed too."""
    folder, expected = stored
    with Cluster(folder / "cluster", 1, KEEP) as cluster:
        assert len(expected["answers"]["requests"]) > 100
        assert_holds(final_answers(cluster, expected["final_ns"]), expected["answers"])
        cluster.run("replay", "--speed=max", str(folder / "fleet"))
        audit = cluster.settle()
        assert audit["balanced"]
        assert audit["acknowledged"] == expected["fleet"]["events"]
        assert len(cluster.lines("requests")) == expected["fleet"]["requests"]


def test_what_a_release_stored_is_thinned_and_keeps_its_counts(stored):
    folder, expected = stored
    period = f"--range=..{expected['final_ns'] // 10**9 + 64}"
    with Cluster(folder / "cluster", 1, KEEP) as cluster:
        cluster.run("replay", "--speed=max", str(folder / "fleet"))
        cluster.settle()
        windows = cluster.lines("windows", period)
        slowest = cluster.lines("requests", "--slowest=1", period)
        # Results are thinned in whole parts, so later ones must follow.
        later = expected["final_ns"] // 10**9 + 2 * PART
        Fleet(hosts=3, seconds=2, rate=100, start=later).record(folder / "later")
        cluster.run("replay", "--speed=max", str(folder / "later"))
        cluster.settle()
    brief = ["--", "--keep-graphs=1s", "--thin-after=1s", KEEP[-1]]
    with Cluster(folder / "cluster", 1, brief) as cluster:
        ask = STITCH, "requests", f"--cluster={cluster.address}", "--slowest=1", period
        wait_until(lambda: "only examples" in run(*ask).stderr, "the results to be thinned")
        assert cluster.lines("windows", period) == windows
        assert cluster.lines("requests", "--slowest=1", period) == slowest


def test_callees_of_a_host_that_is_late_after_an_upgrade_are_no_requests(stored):
    folder, expected = stored
    callees = [folder / f"fleet/{tier}-1.stitch" for tier in ("order", "ledger")]
    with Cluster(folder / "cluster", 1, KEEP) as cluster, running(
        [STITCH, "replay", f"--cluster={cluster.address}", "--speed=max", *callees]
    ):
        unsent = expected["final_ns"] + 6 * 10**9
        wait_until(lambda: cluster.lines("windows")[-1]["end_ns"] > unsent, "a preview")
        assert {request["hops"][0]["tier"] for request in cluster.lines("requests")} == {"gateway"}
