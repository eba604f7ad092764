"""`up`, `serve` and `replay`, as real processes."""

import json
import signal
import subprocess
import time

import pytest

from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet, differences
from lab.rig.programs import STITCH, STITCH_LAB, run
from lab.rig.waiting import wait_until


@pytest.fixture(scope="module")
def recordings(tmp_path_factory):
    folder = tmp_path_factory.mktemp("recordings")
    events = Fleet(hosts=6, seconds=4, seed=3, rate=100_000, start=1767225600).record(folder)
    return folder, events["events"]


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_cluster_answers_as_input_does_also_after_a_restart(tmp_path, recordings, nodes):
    folder, events = recordings
    with Cluster(tmp_path, nodes) as cluster:
        sent = cluster.json("replay", "--speed=max", str(folder))
        assert (sent["sent"], sent["acknowledged"], sent["lost"]) == (events, events, 0)
        assert cluster.settle()["acknowledged"] == events
        assert len(cluster.lines("requests")) > 500
        assert differences(cluster, folder) == []
        assert len(cluster.etcd) == (0 if nodes == 1 else 3)
    with Cluster(tmp_path, nodes) as cluster:
        cluster.settle()
        assert differences(cluster, folder) == []


def test_up_ends_its_children_and_refuses_a_second_use_of_its_folder_or_ports(tmp_path):
    with Cluster(tmp_path / "a", 2, ["--port=0"]) as cluster:
        assert "in use" in run(STITCH, "up", "--data", tmp_path / "a").stderr
        port = cluster.nodes[0].listen.split(":")[1]
        assert "in use" in run(STITCH, "up", "--data", tmp_path / "b", "--port", port).stderr
        for member in cluster.nodes[0], cluster.etcd[0]:
            again = subprocess.run(member.command, capture_output=True, text=True)
            assert (again.returncode, "in use" in again.stderr) == (1, True)
        cluster.nodes[1].signal(signal.SIGSTOP)
        cluster.up.terminate()
        assert cluster.up.wait() == 0
        assert not any(member.alive() for member in cluster.nodes + cluster.etcd)
        assert not (tmp_path / "a/cluster.json").exists()
    assert "--nodes 2" in run(STITCH, "up", "--data", tmp_path / "a", "--nodes", 3).stderr


def test_up_says_why_a_stitcher_did_not_start(tmp_path):
    result = run(STITCH, "up", "--nodes=1", "--data", tmp_path, "--", "--token-file=/no/such/file")
    assert result.returncode == 1
    assert "/no/such/file" in result.stderr


def test_a_data_folder_keeps_to_its_own_cluster(tmp_path, recordings):
    with Cluster(tmp_path / "alone", 1) as alone:
        alone.run("replay", "--speed=max", str(recordings[0]))
    with Cluster(tmp_path / "pair", 2) as pair:
        pair.run("replay", "--speed=max", str(recordings[0]))
        member = pair.nodes[0]
        member.kill()
        for command in [*alone.nodes[0].command[:-1], *member.command[-2:]], member.command[:-2]:
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
            assert (result.returncode, "stopping: " in result.stderr) == (1, True)
        member.start()
        wait_until(lambda: member.log.read_text().count("ready at") == 2, "it to serve again")


def test_up_takes_limits_from_the_settings_but_no_cluster(tmp_path):
    settings = tmp_path / "stitch.toml"
    settings.write_text(
        '[serve]\ndisk = "3G"\netcd = "127.0.0.1:1"\nadvertise = "127.0.0.1:2"\ncerts = "none"\n'
    )
    with Cluster(tmp_path / "cluster", 1, [f"--config={settings}"]) as cluster:
        (node,) = cluster.json("status")["nodes"]
        assert (node["address"], node["disk_limit"]) == (cluster.address, 3 << 30)


@pytest.mark.parametrize(
    "flag",
    [
        "--memory=512",
        "--memory=-1G",
        "--disk=lots",
        "--listen=7400",
        "--silence-limit=0",
        "--etcd=,",
    ],
)
def test_serve_refuses_a_senseless_flag_before_it_writes(tmp_path, flag):
    assert run(STITCH, "serve", "--data", tmp_path / "data", flag).returncode == 2
    assert not (tmp_path / "data").exists()


def test_replay_refuses_sealed_time_unless_shifted(tmp_path, recordings):
    folder, events = recordings
    other = tmp_path / "other"
    more = Fleet(hosts=3, seconds=1, seed=4, rate=10_000, start=1767225601).record(other)["events"]
    with Cluster(tmp_path / "cluster", 1) as cluster:
        cluster.run("replay", "--speed=max", str(folder))
        cluster.settle()
        for path in other, folder:
            with pytest.raises(RuntimeError, match="too old"):
                cluster.run("replay", "--speed=max", str(path))
        assert cluster.settle()["acknowledged"] == events
        now = time.time_ns()
        assert cluster.json("replay", "--shift", str(other))["seconds"] >= 1
        audit = cluster.settle()
        assert (audit["acknowledged"], audit["unmatched"]["late"]) == (events + more, 0)
        assert cluster.lines("windows")[-1]["end_ns"] > now


def start_slow_replay(cluster, folder):
    command = [STITCH, "replay", f"--cluster={cluster.address}", "--speed=0.2", str(folder)]
    replay = subprocess.Popen(command)
    wait_until(lambda: cluster.json("status")["acknowledged"], "the first batches")
    return replay


def test_a_killed_replay_can_be_run_again_and_counts_once(tmp_path, recordings):
    folder, events = recordings
    with Cluster(tmp_path, 1) as cluster:
        with start_slow_replay(cluster, folder) as replay:
            replay.kill()
        assert cluster.json("replay", "--speed=max", str(folder))["acknowledged"] == events
        cluster.settle()
        assert differences(cluster, folder) == []


def test_a_replay_that_is_run_again_does_not_wait_through_what_is_stored(tmp_path):
    folder = tmp_path / "long"
    fleet = [STITCH_LAB, "fleet", "--hosts=3", "--rate=100", "--seconds=3600", f"--output={folder}"]
    events = json.loads(subprocess.check_output(fleet))["events"]
    with Cluster(tmp_path / "cluster", 1) as cluster:

        def replay_until(speed, goal):
            command = [STITCH, "replay", f"--cluster={cluster.address}", f"--speed={speed}"]
            with subprocess.Popen([*command, str(folder)]) as replay:
                try:
                    wait_until(lambda: cluster.json("status")["acknowledged"] > goal, "events")
                finally:
                    replay.kill()

        replay_until(100, events // 10)  # Six minutes, which is longer than a wait lasts.
        time.sleep(1)
        replay_until(1, cluster.json("status")["acknowledged"])


def test_an_interrupted_replay_holds_up_no_other_hosts_window(tmp_path, recordings):
    folder, events = recordings
    with Cluster(tmp_path, 1) as cluster:
        with start_slow_replay(cluster, folder) as replay:
            replay.terminate()
        assert replay.returncode == 1
        # Its last windows wait for it to go on, but only while no other host needs the seal.
        cluster.run("replay", "--shift", "--speed=max", str(folder))
        assert 0 < cluster.settle()["acknowledged"] - events < events


def test_replay_sends_nothing_if_a_recording_is_damaged(tmp_path, recordings):
    good, whole = sorted(recordings[0].glob("*.stitch"))[:2]
    damaged = tmp_path / "damaged.stitch"
    content = whole.read_bytes()
    damaged.write_bytes(content[:-9] + bytes(byte ^ 1 for byte in content[-9:]))
    with Cluster(tmp_path / "cluster", 1) as cluster:
        with pytest.raises(RuntimeError, match=r"damaged\.stitch, byte \d+"):
            cluster.run("replay", "--speed=max", str(good), str(damaged))
        assert cluster.json("status")["hosts"] == []


def test_settings_come_from_a_file_and_the_environment(tmp_path, monkeypatch):
    with Cluster(tmp_path / "cluster", 1, ["--memory=768M"]) as cluster:
        settings = tmp_path / "stitch.toml"
        settings.write_text(f'cluster = "{cluster.address}"\n')
        monkeypatch.setenv("STITCH_CONFIG", str(settings))
        monkeypatch.setenv("STITCH_JSON", "1")
        assert json.loads(run(STITCH, "status").stdout)["nodes"][0]["memory_limit"] == 768 << 20
        settings.write_text("clusters = 1\n")
        result = run(STITCH, "status")
        assert (result.returncode, "'clusters'" in result.stderr) == (2, True)
