"""Changes to etcd's members, and the loss of most of them."""

import json
import signal
import subprocess
import time

import pytest

from lab.cluster import STITCH, Cluster, Member, wait_until
from lab.faults.harm import empty
from lab.faults.load import Fleet, differences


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


def refusal(member, *flags):
    result = subprocess.run([*member.command, *flags], capture_output=True, text=True, timeout=60)
    assert result.returncode == 1, result.stderr
    return result.stderr


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", 2) as running:
        yield running


def test_a_member_moves_to_another_address(cluster, tmp_path):
    first, second, old = cluster.etcd
    address = old.listen.replace("127.0.0.1", "127.0.0.2")
    members = f"--members={first.listen},{second.listen},{address}"
    command = [STITCH, "etcd", f"--data={tmp_path}/new", f"--listen={address}", members]
    new = Member({"pid": 0, "listen": address, "data": tmp_path / "new", "command": command})
    cluster.etcd.append(new)
    assert "still running" in refusal(new, f"--replaces={old.listen}")
    old.kill()
    await_majority(first, second)
    assert f"--replaces {old.listen}" in refusal(new)
    assert roll(first) == {first.listen, second.listen, old.listen}

    command.append(f"--replaces={old.listen}")
    new.start()
    await_majority(new)
    first.kill()
    first.start()  # Its --members are out of date.
    await_majority(first, second, new)
    assert f"--replaces {address}" in refusal(old)
    wait_until(lambda: roll(first) == {first.listen, second.listen, address}, "the new roll")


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
    subprocess.run([*survivor.command, "--recover"], check=True, timeout=120)
    for member in cluster.etcd:
        member.start()
    await_majority(*cluster.etcd)
    assert len({str(read(member).get("kvs")) for member in cluster.etcd}) == 1

    survivor.kill()
    Fleet(hosts=3, seconds=2, seed=2, rate=30_000, start=1767225700).record(tmp_path / "later")
    cluster.run("replay", "--speed=max", str(tmp_path / "later"))
    cluster.settle()
    for file in (tmp_path / "later").glob("*.stitch"):
        file.rename(recordings / f"later-{file.name}")
    assert differences(cluster, recordings) == []
