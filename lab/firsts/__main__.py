"""Runs incidents on a fresh estate each, and grades a bare `stitch why` on them. Needs root."""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from argparse import Namespace as Options
from collections import Counter
from pathlib import Path

from lab.firsts.estate import Estate
from lab.firsts.grading import Incident, Json, grade, grade_function
from lab.firsts.programs import shell
from lab.firsts.shop import incidents as shop
from lab.firsts.shop.estate import Shop
from lab.firsts.tickets import round3, round4
from lab.firsts.tickets.estate import Tickets
from lab.rig.namespaces import enter_new_network, keep_mounts_private, keep_shared_memory_private
from lab.rig.programs import ROOT

ROUNDS: dict[int, tuple[type[Estate], list[Incident]]] = {
    1: (Shop, shop.ROUNDS[1]),
    2: (Shop, shop.ROUNDS[2]),
    3: (Tickets, round3.INCIDENTS),
    4: (Tickets, round4.INCIDENTS),
}
CALM = Incident("calm", "", "nothing happens, so silence is right", ())


def play(kind: type[Estate], incident: Incident, results: Path, options: Options) -> None:
    calm, length = options.seconds
    results.mkdir(parents=True)
    keep_mounts_private()
    keep_shared_memory_private()
    enter_new_network()
    with kind(results) as estate, (results / "clients.txt").open("w") as clients:
        estate.start()
        shell(f"{estate.customers} {estate.warm_up}")
        if not options.untraced:
            estate.trace(options.stitch)
        load = [estate.customers, str(calm + length)]
        with subprocess.Popen(load, stdout=clients, cwd=estate.work):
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


def ask_why(stitch: Path, results: Path) -> Json:
    command = [str(stitch), "why", "--json", "--input", str(results / "recordings")]
    answer = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
    (results / "why.json").write_text(answer)
    verdict: Json = json.loads(answer or '{"verdict": "(why failed)"}')
    print(f"  verdict   {verdict['verdict']}")
    return verdict


def judge(kind: type[Estate], incident: Incident, results: Path, options: Options) -> Json:
    """Asks nothing about an incident that did not show at the clients."""
    result: Json = {"name": incident.name, "source": incident.source, "truth": incident.truth}
    if not showed_at_clients(results, options.seconds[0]) and incident is not CALM:
        return result | {"grade": "void"}
    if options.untraced:
        return result | {"grade": "ungraded"}
    verdict = ask_why(options.stitch, results)
    return result | {
        "verdict": verdict["verdict"],
        "grade": grade(incident, verdict, kind),
        "function": grade_function(incident, verdict, kind),
    }


def parse_shard(text: str) -> slice:
    part, parts = map(int, text.split("/"))
    if not 1 <= part <= parts:
        raise ValueError(text)
    return slice(part - 1, None, parts)


def main() -> None:
    known = {each.name: (kind, each) for kind, incidents in ROUNDS.values() for each in incidents}
    parser = argparse.ArgumentParser(prog="python3 -m lab.firsts", description=__doc__)
    add = parser.add_argument
    add("folder", type=Path, help="keeps each incident's recordings, logs and grade")
    add("--only", nargs="+", choices=[CALM.name, *known], metavar="NAME")
    add("--round", type=int, choices=ROUNDS, default=1)
    add("--shard", type=parse_shard, default="1/1", metavar="K/N", help="every Nth, from the Kth")
    add("--list", action="store_true", help="build, and print the chosen names")
    add("--untraced", action="store_true", help="only the clients' latencies")
    add("--regrade", action="store_true", help="ask again about the folder's recordings")
    add("--stitch", type=Path, default=ROOT / "build/bin/stitch", help="the program to grade")
    add("--seconds", nargs=2, type=float, default=[20, 15], metavar=("CALM", "INCIDENT"))
    options = parser.parse_args()
    kind, incidents = ROUNDS[options.round]
    known[CALM.name] = (kind, CALM)
    chosen = [known[name] for name in options.only or [each.name for each in incidents]]
    chosen = chosen[options.shard]
    if not options.regrade:
        for kind in {kind for kind, _ in chosen}:
            kind.build()
    if options.list:
        print(*(incident.name for _, incident in chosen))
        return
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
    grades: Counter[str] = Counter()
    for kind, incident in chosen:
        results = options.folder.resolve() / incident.name
        print(f"{incident.name}\n  truth     {incident.truth}", flush=True)
        if not options.regrade:
            play(kind, incident, results, options)
        result = judge(kind, incident, results, options)
        name = "regrade.json" if options.regrade else "grade.json"
        (results / name).write_text(json.dumps(result) + "\n")
        if result.get("function"):
            print(f"  function  {result['function']}")
        print(f"  grade     {incident.name}: {result['grade']}", flush=True)
        grades[result["grade"]] += 1
    print(", ".join(f"{count} {name}" for name, count in grades.most_common()))


main()
