"""Runs incidents on a fresh estate each, and grades a bare `stitch why` on them. Needs root."""

import argparse
import ctypes
import json
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from lab.firsts.estate import Estate
from lab.firsts.grading import Incident, grade
from lab.firsts.incidents import ROUNDS
from lab.firsts.programs import BUILT, STITCH, build, shell

CLONE_NEWNS, CLONE_NEWIPC, CLONE_NEWNET = 0x20000, 0x8000000, 0x40000000
CALM = Incident("calm", "", "nothing happens, so silence is right", ())


def enter_new_namespaces() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWIPC | CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot make namespaces")
    shell("mount --make-rprivate /")


def play(incident: Incident, results: Path, calm: float, length: float, traced: bool) -> None:
    enter_new_namespaces()
    with Estate(results) as estate, (results / "clients.txt").open("w") as clients:
        estate.start()
        shell(f"{BUILT}/shoppers 2")
        if traced:
            estate.trace()
        with subprocess.Popen([f"{BUILT}/shoppers", str(calm + length)], stdout=clients):
            estate.start_background()
            time.sleep(calm)
            estate.switch_on(incident.name)
            if incident.act:
                incident.act(estate)


def showed_at_clients(results: Path, calm: float) -> bool:
    """Prints both phases. An incident shows if it raises p99 by half, and by 5 ms."""
    rows = [line.split() for line in (results / "clients.txt").read_text().splitlines()]
    p99 = []
    for name, late in (("calm", False), ("incident", True)):
        phase = [row for row in rows if (float(row[0]) >= calm) == late]
        times = sorted(1000 * float(row[1]) for row in phase)
        p99.append(times[len(times) * 99 // 100])
        failed = sum(row[2] != "true" for row in phase)
        print(f"  {name:9} p99 {p99[-1]:.1f} ms of {len(times)} requests, {failed} failed")
    return p99[1] > max(1.5 * p99[0], p99[0] + 5)


def judge(incident: Incident, results: Path) -> str:
    command = [str(STITCH), "why", "--json", "--input", str(results / "recordings")]
    answer = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
    (results / "why.json").write_text(answer)
    verdict = json.loads(answer or '{"verdict": "(why failed)"}')
    print(f"  verdict   {verdict['verdict']}")
    return grade(incident, verdict)


def main() -> None:
    known = {each.name: each for each in [CALM, *ROUNDS[1], *ROUNDS[2]]}
    parser = argparse.ArgumentParser(prog="python3 -m lab.firsts", description=__doc__)
    parser.add_argument("folder", type=Path, help="keeps each incident's recordings and logs")
    parser.add_argument("--only", nargs="+", choices=known, metavar="NAME")
    parser.add_argument("--round", type=int, choices=ROUNDS, default=1)
    parser.add_argument("--list", action="store_true", help="build, and print the round's names")
    parser.add_argument("--untraced", action="store_true", help="only the clients' latencies")
    parser.add_argument(
        "--seconds", nargs=2, type=float, default=[20, 15], metavar=("CALM", "INCIDENT")
    )
    options = parser.parse_args()
    chosen = [known[name] for name in options.only] if options.only else ROUNDS[options.round]
    build()
    if options.list:
        print(*(incident.name for incident in chosen))
        return
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
    calm, length = options.seconds
    grades: Counter[str] = Counter()
    for incident in chosen:
        results = options.folder.resolve() / incident.name
        results.mkdir(parents=True)
        print(f"{incident.name}\n  truth     {incident.truth}", flush=True)
        play(incident, results, calm, length, not options.untraced)
        showed = showed_at_clients(results, calm)
        if incident is not CALM and not showed:
            result = "void (it did not show at the clients, so why was not asked)"
        else:
            result = "ungraded" if options.untraced else judge(incident, results)
        print(f"  grade     {incident.name}: {result}", flush=True)
        grades[result.split()[0]] += 1
    print(", ".join(f"{count} {name}" for name, count in grades.most_common()))


main()
