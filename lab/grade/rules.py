"""Scores each of the slicer's rules, and its doubts, on recordings with their truth.

    python3 -m lab.grade.rules FOLDER..

It needs no join, and so takes a fraction of the grader's time.
"""

import json
import subprocess
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from pathlib import Path

from lab.grade.hops import HopIndex
from lab.grade.truth import NO_REQUEST, Json, Truth
from lab.rig.programs import STITCH_LAB

# (rule, "links" | "wrong" | "proven" | "wrong_proven") counts calls. With "" for the rule,
# "hops", "exact", "sure" and "sure_exact" count hops: a sure one has no doubts.
# (objection, "raised" | "right") counts the hops that had only it, and the exact ones among them.
Counts = Counter[tuple[str, str]]


class _Callees:
    """Finds the hops that a call led to, roughly as the join does."""

    def __init__(self, hops: list[Json]) -> None:
        self._lanes: defaultdict[int, list[Json]] = defaultdict(list)
        self._streams = {(hop["link"][0], hop["link"][2]): hop for hop in hops if hop["link"][2]}
        for hop in sorted(hops, key=lambda hop: tuple(hop["link"])):
            self._lanes[hop["link"][0]].append(hop)

    def of(self, connection: int, position: int, stream: int, size: int) -> list[Json]:
        if (connection, stream) in self._streams:
            return [self._streams[connection, stream]]
        lane = self._lanes.get(connection, [])
        first, end = (
            bisect_left(lane, at, key=lambda hop: int(hop["link"][1]))
            for at in (position, position + size)
        )
        return lane[first:end]


def score_rules(folder: Path, program: str = STITCH_LAB) -> Counts:
    lines = subprocess.check_output([program, "links", folder]).splitlines()
    hops = [json.loads(line) for line in lines]
    index = HopIndex(Truth.load(folder).hops)
    index.align_pipelines([{"hops": hops}])
    callees = _Callees(hops)
    # Callers come first, since they tell apart the hops of one batch of a pipeline.
    called = {id(one) for hop in hops for call in hop["calls"] for one in callees.of(*call[:4])}
    ordered = [hop for hop in hops if id(hop) not in called]
    for hop in ordered:
        hop.setdefault("twin", None if id(hop) in called else index.find(hop))
        for call in hop["calls"]:
            call.append(callees.of(*call[:4]))
            for callee in call[-1]:
                if "twin" not in callee:
                    callee["twin"] = index.find(callee, hop["twin"])
                    ordered.append(callee)
    twins = {id(hop["twin"]): hop["twin"] for hop in ordered if hop["twin"]}
    children = Counter((t["request"], t["parent"]) for t in twins.values() if not t.get("optional"))
    callers = {hop["host"] for hop in ordered if hop["calls"]}
    counts: Counts = Counter()
    for hop in ordered:
        twin = hop["twin"]
        if twin and twin["request"] != NO_REQUEST and hop["host"] in callers:
            _add_hop(hop, children[twin["request"], twin["hop"]], counts)
    return counts


def _add_hop(hop: Json, children: int, counts: Counts) -> None:
    name, exact = (hop["twin"]["request"], hop["twin"]["hop"]), True
    for *_, rule, proven, callees in hop["calls"]:
        for child in (callee["twin"] for callee in callees if callee["twin"]):
            wrong = (child["request"], child["parent"]) != name
            exact &= not wrong
            children -= not child.get("optional")
            counts[rule, "links"] += 1
            counts[rule, "wrong"] += wrong
            counts[rule, "proven"] += proven
            counts[rule, "wrong_proven"] += wrong and proven
    exact &= children == 0
    counts["", "hops"] += 1
    counts["", "exact"] += exact
    counts["", "sure"] += not hop["doubted"]
    counts["", "sure_exact"] += exact and not hop["doubted"]
    if len(objections := hop.get("objections", [])) == 1:
        counts[objections[0], "raised"] += 1
        counts[objections[0], "right"] += exact


def format_rules(counts: Counts) -> str:
    columns = "links", "wrong", "proven", "wrong_proven"
    rules = sorted(
        {rule for rule, what in counts if what == "links"}, key=lambda rule: -counts[rule, "links"]
    )
    lines = [f"{'rule':14}" + "".join(f"{name:>13}" for name in columns) + f"{'right':>10}"]
    for rule in rules:
        right = 1 - counts[rule, "wrong"] / counts[rule, "links"]
        numbers = "".join(f"{counts[rule, name]:13}" for name in columns)
        lines.append(f"{rule:14}{numbers}{right:10.2%}")
    for name in sorted(name for name, what in counts if what == "raised"):
        raised, right = counts[name, "raised"], counts[name, "right"]
        lines.append(
            f"{raised} hops have only the objection {name}, of which {raised - right} are wrong"
        )
    return "\n".join([*lines, format_hops(counts)])


def format_hops(counts: Counts) -> str:
    hops, sure = max(counts["", "hops"], 1), counts["", "sure"]
    return (
        f"{counts['', 'exact'] / hops:.2%} of {hops} callers' hops have just their own calls; "
        f"{sure / hops:.2%} have no doubt, of which {sure - counts['', 'sure_exact']} are wrong"
    )


if __name__ == "__main__":
    total: Counts = Counter()
    for path in map(Path, sys.argv[1:]):
        total.update(score := score_rules(path))
        print(f"{path.name}: {format_hops(score)}", flush=True)
    print(format_rules(total))
