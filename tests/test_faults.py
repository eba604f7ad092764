"""A short form of `make faults`."""

import pytest

from lab.faults.harm import empty
from lab.faults.observe import Witness
from lab.faults.rounds import Round, play
from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet, differences
from lab.rig.waiting import wait_until

SCRIPTS = {
    "stitchers": ["kill: a stitcher", "pause: a stitcher", "roll back: a stitcher"],
    "disks": ["wipe: a stitcher", "wipe: an etcd member", "kill everything"],
    "linkers": ["pause: a stitcher", "kill: a stitcher"],
}


@pytest.mark.parametrize("script", SCRIPTS)
def test_faults_under_load_change_no_answer(tmp_path, script):
    plan = Round(tmp_path, seed=1, seconds=12, hosts=6, rate=30_000, script=SCRIPTS[script])
    plan.flags = ["--linker-size=4K"] if script == "linkers" else []
    outcome = play(plan)
    assert outcome.violations == []
    assert outcome.faults == SCRIPTS[script]
    assert outcome.final_windows >= 24


def test_the_checks_notice_a_missing_host_and_a_changed_or_missing_window(tmp_path):
    recordings = tmp_path / "recordings"
    Fleet(hosts=3, seconds=2, seed=1, rate=30_000, start=1767225600).record(recordings)
    with Cluster(tmp_path / "cluster", 1) as cluster:
        cluster.run("replay", "--speed=max", *map(str, sorted(recordings.glob("*.stitch"))[1:]))
        cluster.settle()
        assert len(differences(cluster, recordings)) == 3
        witness = Witness(cluster)
        witness.stop()
        first, *rest = windows = cluster.lines("windows")
    for answer, violations in (windows, 0), (rest, 1), ([first | {"digest": "0"}, *rest], 2):
        witness.note("a node", answer)
        assert len(witness.violations) == violations


@pytest.mark.parametrize("restarted", [False, True])
def test_stitchers_rebuild_an_etcd_that_has_lost_its_state(tmp_path, restarted):
    recordings = tmp_path / "recordings"
    Fleet(hosts=3, seconds=2, seed=1, rate=30_000, start=1767225600).record(recordings)
    with Cluster(tmp_path / "cluster", 2) as cluster:
        cluster.run("replay", "--speed=max", str(recordings))
        cluster.settle()
        final = cluster.lines("windows")
        for node in cluster.nodes if restarted else []:
            node.kill()
        for member in cluster.etcd:
            member.kill()
            empty(member.data)
        for member in cluster.etcd:
            member.command.append("--bootstrap")
            member.start()
        for node in cluster.nodes if restarted else []:
            node.start()
        wait_until(
            lambda: any("rebuilt the" in n.log.read_text() for n in cluster.nodes), "a rebuild"
        )
        later = tmp_path / "later"
        Fleet(hosts=3, seconds=2, seed=2, rate=30_000, start=1767225700).record(later)
        cluster.run("replay", "--speed=max", str(later))
        assert cluster.settle()["balanced"]
        assert cluster.lines("windows")[: len(final)] == final
        for file in later.glob("*.stitch"):
            file.rename(recordings / f"later-{file.name}")
        assert differences(cluster, recordings) == []
