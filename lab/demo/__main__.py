"""Traces the payments application into three stitchers, injects a lock incident and asks why."""

import argparse
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Optional

from lab.grade.product import Source, time_range
from lab.grade.report import grade
from lab.grade.truth import Truth, thin_out
from lab.rig.cluster import Cluster
from lab.rig.programs import STITCH
from lab.suite import payments
from lab.suite.run import CALM_SECONDS, INCIDENT_SECONDS, Run

SHIPPED = Path(__file__).with_name("recording.tar.xz")
HOSTS = [f"{role}-{number}" for role in ("gateway", "order", "ledger") for number in (1, 2)]


def say(text: str) -> None:
    print(f"== {text}", file=sys.stderr, flush=True)


def run_application(folder: Path, options: argparse.Namespace, cluster: Optional[str]) -> None:
    with Run(folder, options.seed, cluster) as run:
        culprit = options.culprit or f"ledger-{run.random.randint(1, 2)}"
        hold = dict(incident="hold", incident_ms=run.random.randint(120, 180))
        say(f"Starting six traced hosts: {', '.join(HOSTS)}")
        gateways = payments.tiers(run, {"ledger": {"sync_one_in": 20}, culprit: hold})
        say(
            f"Sending {options.rate} payments a second. After {CALM_SECONDS} s, a thread on "
            f"{culprit} will hold a lock while it syncs, again and again for {INCIDENT_SECONDS} s"
        )
        run.load_through_incident(*gateways, rate=options.rate)


def save_recording(folder: Path, options: argparse.Namespace) -> None:
    """Keeps the truth of one request in ten, since it is larger than the recordings."""
    run_application(folder, options, None)
    thin_out(folder, 10)
    with tarfile.open(SHIPPED, "w:xz") as archive:
        for path in sorted([*folder.glob("*.stitch"), *folder.glob("*.truth.jsonl")]):
            archive.add(path, path.name)


def can_trace() -> bool:
    doctor = subprocess.run([STITCH, "doctor"], capture_output=True, text=True)
    if doctor.returncode != 0:
        missing = [line for line in doctor.stdout.splitlines() if not line.startswith("ok")]
        say("\n".join(["BPF may not be loaded here (try as root):", *missing, doctor.stderr]))
    return doctor.returncode == 0


def explain(truth: Truth, source: Source) -> bool:
    """Prints stitch's verdict. Returns whether the application's own log bears it out."""
    start, end = truth.incidents[0]["from_ns"], truth.incidents[0]["to_ns"]
    calm = time_range(start - (CALM_SECONDS - 1) * 10**9, start - 10**9 // 2)
    ranges = f"--range={time_range(start, end)}", f"--baseline={calm}"
    say(f"stitch why {' '.join(ranges)}")
    print(source.text("why", *ranges))
    report = grade(truth, source, *ranges)
    print("Checked against the application's own log, which stitch never sees:")
    print(f"  graphs:  {report.graph_line()}\n  verdict: {report.verdict_line()}")
    return report.verdict.named and not report.broken_promises()


def demonstrate(folder: Path, options: argparse.Namespace) -> bool:
    live = not options.replay and can_trace()
    workload = folder / "workload"
    say("Starting etcd and three stitchers")
    with Cluster(folder / "cluster", nodes=3) as cluster:
        if live:
            run_application(workload, options, cluster.address)
        else:
            say("Replaying a recording of six hosts that ships with the project")
            shutil.unpack_archive(SHIPPED, workload)
            cluster.run("replay", "--speed=max", str(workload))
        cluster.settle()
        return explain(Truth.load(workload), Source("--cluster", cluster.address))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.demo", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--culprit", choices=HOSTS, help="default: a ledger, by the seed")
    parser.add_argument("--rate", type=int, default=200, help="payments a second")
    parser.add_argument("--replay", action="store_true", help="use the shipped recording")
    parser.add_argument("--save", action="store_true", help="only remake the shipped recording")
    options = parser.parse_args()
    with TemporaryDirectory(prefix="stitch-demo-") as folder:
        if options.save:
            save_recording(Path(folder), options)
            return 0
        return 0 if demonstrate(Path(folder), options) else 1


sys.exit(main())
