"""One round: a fresh cluster under load, faults until the load ends, and then every check."""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from lab.faults.harm import Harm
from lab.faults.observe import Witness
from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet, differences


@dataclass
class Round:
    folder: Path
    seed: int
    seconds: int
    nodes: int = 3
    hosts: int = 12
    rate: int = 60_000
    mounted: bool = False  # Gives each member a tmpfs that can be filled. Needs a mount namespace.
    script: list[str] = field(default_factory=list)  # These faults, instead of random ones.
    flags: list[str] = field(default_factory=list)  # For each stitcher.


@dataclass
class Outcome:
    faults: list[str] = field(default_factory=list)
    events: int = 0
    final_windows: int = 0
    answers_checked: int = 0
    violations: list[str] = field(default_factory=list)


@contextlib.contextmanager
def disks(plan: Round) -> Iterator[None]:
    names = [f"node-{i}" for i in range(plan.nodes)] + [f"etcd-{i}" for i in range(3)]
    with contextlib.ExitStack() as mounts:
        for name in names if plan.mounted else []:
            folder = plan.folder / "cluster" / name
            folder.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "none", folder], check=True)
            mounts.callback(subprocess.call, ["umount", folder])
        yield


def inflict(plan: Round, harm: Harm, until: float, outcome: Outcome) -> None:
    deck = plan.script[::-1]
    with (plan.folder / "cluster/faults.log").open("w", buffering=1) as log:
        while deck if plan.script else time.time() < until:
            deck = deck or harm.random.sample(sorted(harm.faults), len(harm.faults))
            harm.linger()
            if dead := [member.data.name for member in harm.members if not member.alive()]:
                raise RuntimeError(f"{dead} ended unasked")
            outcome.faults.append(deck.pop())
            print(time.strftime("%T"), outcome.faults[-1], file=log)
            harm.faults[outcome.faults[-1]]()


def play(plan: Round) -> Outcome:
    outcome = Outcome()
    flags = ["--", *plan.flags]
    with disks(plan), Cluster(plan.folder / "cluster", plan.nodes, flags=flags) as cluster:
        fleet = Fleet(hosts=plan.hosts, seconds=plan.seconds, seed=plan.seed, rate=plan.rate)
        witness = Witness(cluster)
        load = fleet.stream(cluster)
        try:
            harm = Harm(cluster, plan.seed, plan.mounted)
            # Past the load's end, so that the last windows are sealed under faults too.
            inflict(plan, harm, fleet.start + plan.seconds + 1, outcome)
            sent = json.loads(load.communicate(timeout=180)[0] or "{}")
            audit = cluster.settle()
            harm.await_two_copies()
            outcome.events = fleet.record(plan.folder / "recordings")["events"]
            counts = (outcome.events, sent.get("acknowledged"), audit["acknowledged"])
            if len(set(counts)) != 1:
                outcome.violations.append(f"produced, acknowledged and audited: {counts}")
            witness.stop()
            witness.note("the end", cluster.lines("windows"))
            outcome.violations += differences(cluster, plan.folder / "recordings")
        except (RuntimeError, TimeoutError, subprocess.TimeoutExpired) as error:
            outcome.violations.append(str(error))
            with contextlib.suppress(RuntimeError):
                (plan.folder / "cluster/status.log").write_text(cluster.run("status"))
        finally:
            load.kill()
            load.wait()
            witness.stop()
    outcome.final_windows = len(witness.finals)
    outcome.answers_checked = witness.answers
    outcome.violations += witness.violations[:5]
    return outcome
