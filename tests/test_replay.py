"""Replays that are killed, interrupted, or of recordings that began far apart."""

import contextlib
import json
import shutil
import signal
import subprocess
import time

import pytest

from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet
from lab.rig.programs import STITCH, output
from lab.rig.waiting import wait_until

START = 1767225601


@contextlib.contextmanager
def start(cluster, *words):
    command = [STITCH, "replay", f"--cluster={cluster.address}", *map(str, words)]
    with subprocess.Popen(command) as replay:
        try:
            wait_until(lambda: cluster.json("status")["acknowledged"], "the first batches")
            yield replay
        finally:
            replay.kill()


def states(cluster):
    return {host["state"] for host in cluster.json("status")["hosts"]}


def record(folder, seconds, start=START, seed=4):
    return Fleet(hosts=3, seconds=seconds, seed=seed, rate=1000, start=start).record(folder)[
        "events"
    ]


def send_other_hosts(cluster, folder, seconds):
    """A replay that has stopped is given up only when others wait. Returns their events."""
    events = record(folder, seconds, seed=6)
    cluster.run("replay", "--shift", "--speed=max", str(folder))
    return events


@pytest.mark.parametrize("flags, later", [(["--shift"], False), (["--shift"], True), ([], True)])
def test_a_killed_replay_goes_on_and_counts_once(tmp_path, flags, later):
    # The seconds up to the other hosts' end become final without it, so most must come after.
    events = record(tmp_path / "in", 30 if flags and later else 4)
    limit = ["--", "--silence-limit=2s"] if later else []
    with Cluster(tmp_path / "cluster", 1, flags=limit) as cluster:
        with start(cluster, *flags, "--speed=0.5", tmp_path / "in") as replay:
            replay.kill()
        others = 0
        if later:
            # A silence counts only once other hosts have got further.
            others = send_other_hosts(cluster, tmp_path / "others", 2)
            wait_until(lambda: states(cluster) - {"closed"} == {"silent"}, "it to be given up")
        again = cluster.json("replay", *flags, "--speed=max", str(tmp_path / "in"))
        assert again["acknowledged"] == events
        assert cluster.settle()["acknowledged"] == events + others
        if flags:
            assert cluster.json("audit")["in_graphs"] > others + events / 2


@pytest.mark.parametrize("flags, later", [([], False), (["--shift"], True)])
def test_a_stopped_replay_goes_on_and_counts_once(tmp_path, flags, later):
    """With `later`, it goes on after it was retired for the sake of other hosts."""
    events = record(tmp_path / "in", 4)
    with Cluster(tmp_path / "cluster", 1) as cluster:
        with start(cluster, *flags, "--speed=0.1", tmp_path / "in") as replay:
            replay.terminate()
            assert replay.wait(30) == 1
        if later:
            events += send_other_hosts(cluster, tmp_path / "others", 4)
            assert {entry["reason"] for entry in cluster.settle()["missing"]} == {"retired"}
        cluster.run("replay", *flags, "--speed=max", str(tmp_path / "in"))
        audit = cluster.settle()
        assert (audit["acknowledged"], audit["missing"]) == (events, [])


@pytest.mark.parametrize("given_up", [False, True])
def test_a_replay_that_keeps_its_times_goes_on_with_whole_requests(tmp_path, given_up):
    record(tmp_path / "in", 9)
    offline = output(STITCH, "requests", "--json", f"--input={tmp_path}/in").splitlines()
    limit = ["--", "--silence-limit=2s"] * given_up
    with Cluster(tmp_path / "cluster", 1, flags=limit) as cluster:
        with start(cluster, "--speed=0.1", tmp_path / "in") as replay:
            replay.terminate()
            assert replay.wait(30) == 1
        if given_up:
            cluster.settle()
        else:
            time.sleep(12)  # Longer than other hosts would be kept waiting.
        cluster.run("replay", "--speed=max", str(tmp_path / "in"))
        assert given_up or cluster.settle()["unmatched"]["late"] == 0
        cluster.settle()

        def whole(requests):
            since = (START + 5 * given_up) * 10**9
            return sum(not r["doubts"] and r["start_ns"] >= since for r in requests)

        assert whole(cluster.lines("requests")) == whole(map(json.loads, offline)) > 0


def test_a_shifted_replay_that_has_ended_can_be_sent_anew(tmp_path):
    events = record(tmp_path / "in", 1)
    with Cluster(tmp_path / "cluster", 1) as cluster:
        for _ in range(2):
            cluster.run("replay", "--shift", "--speed=max", str(tmp_path / "in"))
            audit = cluster.settle()
        assert audit["acknowledged"] == 2 * events


def test_recordings_an_hour_apart_are_taken_and_all_retired_once_others_wait(tmp_path):
    """An interrupt alone leaves their streams open."""
    record(tmp_path / "first", 600)
    record(tmp_path / "second", 1, START + 3600, seed=5)
    with Cluster(tmp_path / "cluster", 1) as cluster:
        folders = tmp_path / "first", tmp_path / "second"
        with start(cluster, "--shift", "--speed=max", *folders) as replay:
            wait_until(lambda: cluster.json("status")["final_before_ns"], "a final window")
            replay.send_signal(signal.SIGINT)
            assert replay.wait(30) == 1
        send_other_hosts(cluster, tmp_path / "others", 12)  # Beyond the lead of the first.
        wait_until(lambda: states(cluster) <= {"closed"}, "the streams to be closed")
        status = cluster.json("status")
        assert status["final_before_ns"] < status["now_ns"] + 60 * 10**9


def test_an_interrupt_ends_a_replay_whose_cluster_is_gone(tmp_path):
    record(tmp_path / "in", 60)
    with Cluster(tmp_path / "cluster", 1) as cluster, start(cluster, tmp_path / "in") as replay:
        # It keeps its port, which another test's cluster would otherwise take.
        cluster.nodes[0].signal(signal.SIGSTOP)
        replay.send_signal(signal.SIGINT)
        assert replay.wait(30) == 1
        cluster.nodes[0].signal(signal.SIGCONT)


def test_a_recording_that_is_given_twice_counts_once(tmp_path):
    events = record(tmp_path / "in", 2)
    both = [str(tmp_path / "in"), str(shutil.copytree(tmp_path / "in", tmp_path / "copy"))]
    offline = output(STITCH, "audit", "--json", *(f"--input={folder}" for folder in both))
    assert json.loads(offline)["acknowledged"] == events
    with Cluster(tmp_path / "cluster", 1) as cluster:
        cluster.run("replay", "--speed=max", *both)
        assert cluster.settle()["acknowledged"] == events
