"""Writes this build's archives, which every later release must open. It needs root."""

import argparse
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet
from lab.rig.processes import running
from lab.rig.programs import STITCH, output
from lab.rig.waiting import wait_until
from lab.suite import messy, middle, proxies, stores
from lab.suite.run import Run
from tests.test_stored_formats import ARCHIVES, KEEP, deliver_spool, dump, final_answers
from tests.test_stored_traffic import ENTRY, outcome

BUSY = "import time\nwhile True: time.sleep(0.002)"
# Not on the rig's ports: a stitcher refuses a folder while a copy of it runs at its old address.
FLAGS = ["--port=0", *KEEP]
NAMES = ["--name-routes", "--name-statements"]
SHOWN = 40


def write_data_folder(folder):
    fleet = Fleet(hosts=3, seconds=24, seed=1, rate=8000, start=1767225600).record(folder / "fleet")
    (folder / "fleet/fleet.truth.jsonl").unlink()
    with Cluster(folder / "cluster", 1, FLAGS) as cluster:
        replay = subprocess.Popen(
            [STITCH, "replay", f"--cluster={cluster.address}", folder / "fleet"]
        )
        final_ns = 1767225615 * 10**9
        ends = lambda: [w["end_ns"] for w in cluster.lines("windows") if w["final"]]  # noqa: E731
        wait_until(lambda: max(ends(), default=0) >= final_ns, "final windows")
        answers = final_answers(cluster, final_ns)
        cluster.nodes[0].kill()
        replay.kill()
    for log in folder.glob("cluster/*.log"):
        log.unlink()
    return {"fleet": fleet, "final_ns": final_ns, "answers": answers}


def write_spool(folder):
    with Cluster(folder / "away", 1) as cluster, subprocess.Popen(
        [sys.executable, "-c", BUSY]
    ) as busy:
        cluster.nodes[0].kill()
        flags = [f"--cluster={cluster.address}", f"--spool={folder}/spool", f"--pid={busy.pid}"]
        with subprocess.Popen([STITCH, "collect", "--host=one", *flags]) as collector:
            wait_until(lambda: len(list(folder.glob("spool/*.batches"))) >= 3, "a spool")
            collector.kill()
        busy.kill()
    shutil.rmtree(folder / "away")
    with tempfile.TemporaryDirectory() as copy:
        shutil.copytree(folder / "spool", Path(copy, "spool"))
        return {"spooled": deliver_spool(Path(copy))["acknowledged"]}


def write_formats(folder):
    recording = folder / "python.stitch"
    traced = ["--", sys.executable, "-c", "import asyncio; asyncio.run(asyncio.sleep(0.3))"]
    subprocess.check_call([STITCH, "record", "--host=one", f"--output={recording}", *traced])
    return {"recording": dump(recording)} | write_spool(folder) | write_data_folder(folder)


def record_traffic(folder):
    """nginx, Go, Node.js, Redis and a slow lock; beside them Java and PostgreSQL."""
    hold = dict(incident="hold", holder_does="sleep", incident_ms=200, incident_every_ms=400)
    with Run(folder, 1) as run:
        run.collector_flags = NAMES
        front = messy.estate(run, {"ledger-2": hold})
        java = middle.java(run, [stores.postgres(run)], workers=2)
        run.start_load([java], "java-load", rate=10, seconds=20)
        run.load(front, front=proxies.FRONT, rate=30, seconds=20)


def examples(requests):
    """The slowest, and the first with each kind of blame."""
    ordered = sorted(requests, key=lambda request: -request["latency_ns"])
    kinds = {(row["tier"], row["kind"]): r for r in reversed(ordered) for row in r["blame"]}
    return [request["id"] for request in [*kinds.values(), *ordered][:SHOWN]]


def write_traffic(folder):
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        record_traffic(scratch / "recordings")
        with Cluster(folder / "cluster", 1, [*FLAGS, "--keep-events=0s"]) as cluster, running(
            [STITCH, "replay", f"--cluster={cluster.address}", "--shift", scratch / "recordings"]
        ):

            def sealed():
                requests = cluster.lines("requests")
                return sum(each["final"] and each["hops"][0]["tier"] == ENTRY for each in requests)

            wait_until(lambda: sealed() > 200, "final requests")
            status = cluster.json("status")
            cluster.nodes[0].kill()
        for log in folder.glob("cluster/*.log"):
            log.unlink()
        hosts = sorted({host["host"] for host in status["hosts"]})
        final_ns = status["final_before_ns"]
        with Cluster(shutil.copytree(folder / "cluster", scratch / "copy"), 1, KEEP) as cluster:
            answers = final_answers(cluster, final_ns)
            shown = {one: cluster.json("show", one) for one in examples(answers["requests"])}
            for host in hosts:
                cluster.run("retire", host)
            cluster.settle()
            expected = {"hosts": hosts, "final_ns": final_ns, "answers": answers, "shown": shown}
            return expected | {"outcome": outcome(cluster, final_ns, "--late")}


def store(write, path):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "expected.json").write_text(json.dumps(write(folder)))
        path.parent.mkdir(parents=True, exist_ok=True)
        with tarfile.open(path, "x:xz") as archive:
            archive.add(folder, ".")


def main():
    parser = argparse.ArgumentParser(prog="python3 -m tests.stored", description=__doc__)
    parser.add_argument("folder", type=Path, nargs="?", default=ARCHIVES)
    folder = parser.parse_args().folder
    name = f"{output(STITCH, '--version').split()[1]}.tar.xz"
    archives = {folder / name: write_formats, folder / "traffic" / name: write_traffic}
    for path in archives:
        if path.exists():
            parser.error(f"{path} exists. Delete it only if that version is not yet released")
    for path, write in archives.items():
        store(write, path)


if __name__ == "__main__":
    main()
