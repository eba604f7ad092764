"""Changes to etcd's members, and the loss of most of them."""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from lab.faults.harm import empty
from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet, differences
from lab.rig.members import etcd_member
from lab.rig.network import free_port
from lab.rig.processes import running
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until


def etcdctl(member, *arguments):
    command = ["etcdctl", f"--endpoints={member.listen}", "--write-out=json", *arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    return json.loads(result.stdout) if result.returncode == 0 else None


def read(member):
    return wait_until(lambda: etcdctl(member, "get", "key"), f"{member.data.name} to serve")


def await_majority(*members):
    for member in members:
        read(member)


def roll(member):
    return {entry.get("name") for entry in etcdctl(member, "member", "list")["members"]}


def refusal(member, *flags, command=None, env=None):
    command = [*(command or member.command), *flags]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, env=env)
    assert result.returncode == 1, result.stderr
    return result.stderr


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", 2) as running:
        yield running


def test_a_member_moves_to_another_address(cluster, tmp_path):
    first, second, old = cluster.etcd
    address = old.listen.replace("127.0.0.1", "127.0.0.2")
    new = etcd_member(tmp_path / "new", address, f"{first.listen},{second.listen},{address}")
    cluster.etcd.append(new)
    assert "still running" in refusal(new, f"--replaces={old.listen}")
    old.kill()
    await_majority(first, second)
    assert f"--replaces {old.listen}" in refusal(new)
    assert roll(first) == {first.listen, second.listen, old.listen}

    new.command.append(f"--replaces={old.listen}")
    new.start()
    await_majority(new)
    first.kill()
    first.start()  # Its --members are out of date.
    await_majority(first, second, new)
    assert f"--replaces {address}" in refusal(old)
    wait_until(lambda: roll(first) == {first.listen, second.listen, address}, "the new roll")


def test_members_keep_their_data_beside_another_cluster(cluster, tmp_path):
    gone, *others = cluster.etcd
    assert etcdctl(gone, "put", "key", "value")
    for member in others:
        wait_until((member.data / "member/cluster").exists, "a member to note its cluster")
    gone.kill()
    stranger = etcd_member(tmp_path / "other", gone.listen, gone.listen, "--bootstrap")
    cluster.etcd.append(stranger)
    stranger.start()
    await_majority(stranger)
    for member in others:
        member.kill()
        member.start()
        assert read(member).get("count") == 1
    assert roll(stranger) == {gone.listen}


def test_the_last_copy_is_kept_beside_a_cluster_founded_anew(cluster):
    survivor, *others = cluster.etcd
    noted = survivor.data / "member/cluster"
    name = wait_until(lambda: noted.exists() and noted.read_text(), "its cluster's name")
    for member in cluster.etcd:
        member.kill()
    for member in others:
        empty(member.data)
        member.command.append("--bootstrap")
        member.start()
    await_majority(*others)
    survivor.start()
    log = survivor.data.with_suffix(".log")
    wait_until(lambda: "keeps its data" in log.read_text(), "the survivor to decide")
    assert noted.read_text() == name


def test_a_start_that_cannot_work_leaves_the_members_alone(cluster, tmp_path):
    first, second, third = cluster.etcd
    ids = {entry["ID"] for entry in etcdctl(first, "member", "list")["members"]}
    elsewhere = [tmp_path / "other" if word == str(first.data) else word for word in first.command]
    assert "cannot listen" in refusal(first, command=elsewhere)
    third.kill()
    host, port = third.listen.split(":")
    wait_until(lambda: socket.socket().connect_ex((host, int(port) + 1)), "its ports to close")
    with socket.create_server((host, int(port) + 1)):
        assert "cannot listen" in refusal(third)
    await_majority(first, second)
    assert {entry["ID"] for entry in etcdctl(first, "member", "list")["members"]} == ids


def test_a_member_ends_with_its_second_process(cluster):
    member = cluster.etcd[0]
    (companion,) = Path(f"/proc/{member.pid}/task/{member.pid}/children").read_text().split()
    os.kill(int(companion), signal.SIGKILL)
    wait_until(lambda: not member.alive(), "etcd to end", 30)


@pytest.mark.parametrize("restarted", [False, True])
def test_two_empty_members_found_no_cluster_beside_a_survivor(cluster, restarted):
    survivor, *lost = cluster.etcd
    for member in lost:
        member.kill()
        empty(member.data)
    if restarted:
        survivor.kill()
        survivor.log.unlink()
        survivor.start()
        wait_until(lambda: "prober detected" in survivor.log.read_text(), "it to miss its peers")
    for member in lost:
        member.log.unlink()
        member.command.append("--bootstrap-if-new")
        member.start()
    for member in lost:
        wait_until(lambda: "waiting for a majority" in member.log.read_text(), "it to wait", 30)
        assert not (member.data / "member").exists()


def test_a_survivor_is_seen_though_its_peers_port_speaks_no_grpc(tmp_path):
    """As with etcd 3.6 and later. A file server stands in for the survivor."""
    own, other = (f"127.0.0.{i}:{free_port()}" for i in (77, 78))
    host, port = other.split(":")
    peers = int(port) + 1
    listed = [{"peerURLs": [f"http://{host}:{peers}"], "clientURLs": [f"http://{other}"]}]
    (tmp_path / "members").write_text(json.dumps(listed))
    server = [sys.executable, "-m", "http.server", "-b", host, "-d", tmp_path, str(peers)]
    flags = f"--data={tmp_path}/data", f"--listen={own}", f"--members={own},{other}"
    log = tmp_path / "log"
    with running(server):
        wait_until(lambda: socket.socket().connect_ex((host, peers)) == 0, "the stand-in")
        with running([STITCH, "etcd", *flags, "--bootstrap-if-new"], stderr=log.open("w")):
            wait_until(lambda: "waiting for a majority" in log.read_text(), "it to wait", 20)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_without_certificates_another_user_cannot_reach_etcd(cluster):
    member = cluster.etcd[0]
    host, port = member.listen.split(":")
    for url in f"http://{host}:{port}/version", f"http://{host}:{int(port) + 1}/members":
        fetch = ["/usr/bin/python3", "-c", f"import urllib.request as u; u.urlopen({url!r})"]
        options = {"env": {}, "cwd": "/", "capture_output": True, "timeout": 60}
        assert subprocess.run(fetch, **options).returncode == 0
        assert subprocess.run(fetch, user=65534, **options).returncode == 1
    assert "refusing user 65534" in member.log.read_text()
    assert not [file for file in member.data.iterdir() if file.is_socket()]


def test_a_cluster_goes_on_from_one_members_disk(cluster, tmp_path):
    survivor, *lost = cluster.etcd
    recordings = tmp_path / "recordings"
    Fleet(hosts=3, seconds=2, seed=1, rate=30_000, start=1767225600).record(recordings)
    cluster.run("replay", "--speed=max", str(recordings))
    cluster.settle()
    lost[0].kill()
    await_majority(survivor, lost[1])
    assert "has a majority" in refusal(lost[0], "--recover")

    # It is as if the survivor had missed nothing, which is nearly always so.
    for node in cluster.nodes:
        node.signal(signal.SIGSTOP)
    wait_until(lambda: etcdctl(survivor, "put", "key", "1"), "a write")
    lost[1].kill()
    for node in cluster.nodes:
        node.signal(signal.SIGCONT)
    for member in lost:
        empty(member.data)
    assert "is empty" in refusal(lost[0], "--recover")
    # Its database has that write by now, but its log does not say that it was committed.
    time.sleep(0.3)
    survivor.kill()
    lost[1].start()  # As a supervisor would.
    subprocess.run([*survivor.command, "--recover"], check=True, timeout=120)
    lost[1].kill()
    survivor.start()
    await_majority(survivor)
    # This start fails only once the survivor has added the newcomer.
    assert "cannot run etcd" in refusal(lost[0], env={"PATH": str(tmp_path)})
    await_majority(survivor)
    lost[1].start()
    await_majority(lost[1])
    lost[0].start()
    await_majority(*cluster.etcd)
    assert len({str(read(member).get("kvs")) for member in cluster.etcd}) == 1

    survivor.kill()
    Fleet(hosts=3, seconds=2, seed=2, rate=30_000, start=1767225700).record(tmp_path / "later")
    cluster.run("replay", "--speed=max", str(tmp_path / "later"))
    cluster.settle()
    for file in (tmp_path / "later").glob("*.stitch"):
        file.rename(recordings / f"later-{file.name}")
    assert differences(cluster, recordings) == []
