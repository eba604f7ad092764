"""A certificate for each host."""

import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from lab.rig.cluster import Cluster
from lab.rig.network import free_address
from lab.rig.programs import STITCH, output, run
from lab.rig.waiting import wait_until
from tests.collector.live import await_line, collecting


def act(cluster: Cluster, certs: Path, command: str, *arguments: str) -> str:
    """Its error, or nothing."""
    line = [STITCH, command, f"--cluster={cluster.address}", f"--certs={certs}", *arguments]
    done = subprocess.run(line, capture_output=True, text=True, timeout=120)
    return done.stderr if done.returncode else ""


def enrol(cluster: Cluster, host: str, folder: Path, *flags: str) -> str:
    certs = cluster.data.parent / "certs/enrol"
    return act(cluster, certs, "enrol", f"--host={host}", f"--output={folder}", *flags)


def await_more_events(cluster: Cluster, host: str) -> None:
    def count() -> int:
        return sum(h["acknowledged"] for h in cluster.json("status")["hosts"] if h["host"] == host)

    before = count()
    wait_until(lambda: count() > before, f"events of {host}", 60)


def start(folder: Path, nodes: int) -> Cluster:
    cluster = Cluster(folder / "cluster", nodes, [f"--tls={folder}/certs"])
    cluster.client_flags = [f"--certs={folder}/certs/stitcher"]
    return cluster


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    output(STITCH, "certs", f"--output={tmp_path}/certs")
    with start(tmp_path, 2) as cluster:
        yield cluster


def test_a_host_may_be_renamed_but_takes_no_other_enrolled_hosts_name(
    cluster: Cluster, tmp_path: Path
) -> None:
    web, db = tmp_path / "web-certs", tmp_path / "db-certs"
    assert enrol(cluster, "web", web) == enrol(cluster, "web", web) == ""
    assert "a key that others share" in enrol(cluster, "db", tmp_path / "certs/collector")
    assert enrol(cluster, "db", db) == ""
    assert "may not call" in act(cluster, web, "enrol", f"--output={db}", "--wait=600")
    assert "may not call" in act(cluster, web, "revoke", "web", "--wait=600")
    assert "only good for `stitch enrol`" in act(cluster, tmp_path / "certs/enrol", "retire", "web")

    def row(name: str) -> dict[str, Any]:
        rows = cluster.json("status")["hosts"]
        return next((r for r in rows if r["host"].startswith(name) and r["state"] == "open"), {})

    ids = set()
    for name in "web", "www", "db":
        with collecting(cluster, tmp_path / "web", f"--certs={web}", host=name):
            shown = wait_until(lambda: row(name), "the host")
            ids.add(shown["id"])
            assert shown["host"] == (f"db~{shown['id'][:8]}" if name == "db" else name)
            await_more_events(cluster, shown["host"])
    assert len(ids) == 1
    await_line(tmp_path / "web", 'another host\'s certificate has the name "db"')
    audit = cluster.settle()
    assert audit["balanced"] and not any(audit["lost"].values())


def test_a_new_machine_may_have_an_old_ones_name_and_commands_then_need_an_id(
    cluster: Cluster, tmp_path: Path
) -> None:
    def rows() -> list[dict[str, Any]]:
        return [row for row in cluster.json("status")["hosts"] if row["acknowledged"]]

    old, new = tmp_path / "old-certs", tmp_path / "new-certs"
    assert enrol(cluster, "web", old) == enrol(cluster, "web", new) == ""
    with (
        collecting(cluster, tmp_path / "old", f"--certs={old}", host="web") as gone,
        collecting(cluster, tmp_path / "other", f"--certs={old}") as other,
        ExitStack() as at_last,
    ):
        wait_until(lambda: len(rows()) == 2, "both hosts")
        old_id = next(row["id"] for row in rows() if row["host"] == "web")
        for collector in gone, other:
            collector.send_signal(signal.SIGSTOP)
            at_last.callback(collector.kill)
        with collecting(cluster, tmp_path / "new", f"--certs={new}", host="web"):
            wait_until(lambda: len(rows()) == 3, "the new machine")
            for command in "retire", "revoke":
                with pytest.raises(RuntimeError, match=f"give an id: .*{old_id}"):
                    cluster.run(command, "web")
            assert cluster.run("retire", old_id, "other").count("retired") == 2
            cluster.run("revoke", old_id)
            await_more_events(cluster, "web")
            assert [row["id"] == old_id for row in rows() if row["state"] == "open"] == [False]
    assert "the host has been revoked" in enrol(cluster, "web", old)


def test_a_cluster_that_is_away_is_complained_of_once(tmp_path: Path) -> None:
    output(STITCH, "certs", f"--output={tmp_path}/certs")
    flags = f"--certs={tmp_path}/certs/enrol", f"--output={tmp_path}/own", "--wait=3"
    done = run(STITCH, "enrol", f"--cluster={free_address()}", *flags)
    assert (done.returncode, done.stderr.count("trying again")) == (1, 1)


def test_only_a_certificate_of_this_host_and_set_is_kept(cluster: Cluster, tmp_path: Path) -> None:
    own = tmp_path / "own"
    assert enrol(cluster, "web", own) == enrol(cluster, "renamed", own, "--or-keep") == ""
    assert enrol(cluster, "renamed", own) == ""
    output(STITCH, "certs", f"--output={tmp_path}/new")
    flags = f"--certs={tmp_path}/new/enrol", f"--output={own}", "--host=renamed", "--wait=0"
    assert run(STITCH, "enrol", f"--cluster={cluster.address}", *flags, "--or-keep").returncode == 1


def test_one_host_is_revoked_and_its_new_key_loses_nothing(
    cluster: Cluster, tmp_path: Path
) -> None:
    web, db = tmp_path / "web-certs", tmp_path / "db-certs"
    assert enrol(cluster, "web", web) == enrol(cluster, "db", db) == ""
    shutil.copytree(web, tmp_path / "old")
    with (
        collecting(cluster, tmp_path / "web", f"--certs={web}"),
        collecting(cluster, tmp_path / "db", f"--certs={db}"),
    ):
        await_more_events(cluster, "web")
        cluster.run("revoke", "web", "--free-name")
        await_line(tmp_path / "web", 'the certificate of host "web" has been revoked')
        await_more_events(cluster, "db")
        assert enrol(cluster, "web", web) == ""
        await_more_events(cluster, "web")
    audit = cluster.settle()
    assert audit["balanced"] and not any(audit["lost"].values())
    assert audit["unmatched"]["late"] == 0 and audit["missing"] == []

    for node in cluster.nodes:
        node.kill()
    assert enrol(cluster, "db", db, "--or-keep") == ""
    for node in cluster.nodes:
        node.start()
    cluster.settle()
    with collecting(cluster, tmp_path / "web", f"--certs={tmp_path}/old") as collector:
        await_line(tmp_path / "web", "has been revoked")
        collector.kill()
    with collecting(cluster, tmp_path / "db", f"--certs={db}") as collector:
        await_more_events(cluster, "db")
        cluster.run("revoke", "db")
        assert [(m["host"], m["reason"]) for m in cluster.settle()["missing"]] == [
            ("db", "retired")
        ]
        collector.kill()
    assert "the host has been revoked" in enrol(cluster, "db", db)
    assert "the host has been revoked" in enrol(cluster, "renamed", db)
    with pytest.raises(RuntimeError, match="no such host"):
        cluster.run("revoke", "cache")
    cluster.run("revoke", "db", "--new-key")
    assert enrol(cluster, "db", db) == ""


def test_neither_the_shared_certificate_nor_one_from_before_a_restore_sends_as_a_host(
    tmp_path: Path,
) -> None:
    output(STITCH, "certs", f"--output={tmp_path}/certs")
    web, copy = tmp_path / "web-certs", tmp_path / "copy"
    with start(tmp_path, 1) as cluster:
        node = cluster.nodes[0]
        assert enrol(cluster, "web", web) == ""
        with collecting(cluster, tmp_path / "web", f"--certs={tmp_path}/certs/collector"):
            await_line(tmp_path / "web", 'so this one goes by "web~')
        cluster.settle()
        node.kill()
        shutil.copytree(node.data, copy)
        shutil.rmtree(node.data)
        copy.rename(node.data)
        node.start()
        with collecting(cluster, tmp_path / "web", f"--certs={web}"):
            await_line(tmp_path / "web", "from before the cluster was restored")
            [host] = wait_until(lambda: cluster.json("status")["hosts"], "the refused host")
            assert (host["host"], host["state"], host["acknowledged"]) == ("web", "refused", 0)
            assert "no such host" in act(cluster, tmp_path / "certs/stitcher", "revoke", "db")
            assert enrol(cluster, "web", web) == ""
            await_more_events(cluster, "web")


def test_a_host_goes_from_the_shared_certificate_to_its_own_and_on_to_a_new_set(
    tmp_path: Path,
) -> None:
    certs, own = tmp_path / "certs", tmp_path / "own"
    output(STITCH, "certs", f"--output={certs}")
    # As 0.3.0 wrote it.
    shutil.rmtree(certs / "enrol")
    (certs / "stitcher/hosts.pem").unlink()
    shutil.copy(certs / "reader/ca.pem", certs / "stitcher")
    with start(tmp_path, 1) as cluster:

        def reloads() -> int:
            return cluster.nodes[0].log.read_text().count("using the new certificates")

        assert "has no hosts.pem" in act(cluster, certs / "stitcher", "enrol", f"--output={own}")
        for steps, shown in (tmp_path / "second", certs / "collector"), (tmp_path / "third", own):
            output(STITCH, "certs", f"--output={steps}", f"--replaces={certs}")
            with collecting(cluster, tmp_path / "web", f"--certs={shown}"):
                for step in "step-1", "step-2", "step-3":
                    before = reloads()
                    shutil.copytree(steps / step, certs, dirs_exist_ok=True)
                    wait_until(lambda: reloads() > before, "a reload")
                    assert enrol(cluster, "web", own) == ""
                    if step == "step-2":
                        stray = f"--output={tmp_path}/stray", "--host=stray"
                        old = steps / "step-1/stitcher"
                        assert "being replaced" in act(cluster, old, "enrol", *stray)
                    await_more_events(cluster, "web")
        audit = cluster.settle()
        assert not any(audit["lost"].values()) and audit["unmatched"]["late"] == 0
