"""Holds the #include lines of src/ against the table of folders in docs/architecture.md.

The slicer's own folders have no table, and may include each other in any way but a circle.
Each keeps its state to itself: see CONTRIBUTING.md. That is checked by the text alone, so it
catches slips and not tricks.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise
from pathlib import Path

TABLE = Path("docs/architecture.md")
SLICER = Path("src/analysis/slice")
# These put the parts of the state together, or fill them from old checkpoints.
RECORDS = [SLICER / "host.h", SLICER / "work/work.h"]
EXEMPT = "stored"
STRUCT = re.compile(r"^struct (\w+) \{$(.*?)^\};", re.M | re.S)
FIELD = re.compile(r"^  ([\w:<>, ]+?) (\w+)(?: =[^;]*|\{\})?;", re.M)
READABLE = re.compile(r"// Others may read (.*?)\.", re.S)
CHANGES_AFTER = re.compile(
    r"(\.\w+|\.back\(\))*\s*([-+|&]?=(?!=)|\+\+|--|"
    r"\.(push_back|pop_back|emplace_back|insert|erase|clear|fill|Add|Append|Forget|Remove\w*)\()"
)
CHANGES_BEFORE = re.compile(
    r"(\+\+|--|std::(exchange|erase_if)\(|^\s*(?!const )[\w:<>]+& \w+ = )[\w.\[\]>-]*$"
)


def folders_in_order() -> list[str]:
    section = TABLE.read_text().partition("## Folders")[2]
    return re.findall(r"^\| `(\w+/\w+)` \|", section, re.MULTILINE)


def faults() -> Iterator[str]:
    order = folders_in_order()
    present = {
        str(path.parent.relative_to("src")) for path in Path().glob("src/*/*/CMakeLists.txt")
    }
    for folder in sorted(present ^ set(order)):
        yield f"src/{folder} is in only one of the tree and {TABLE}"
    for rank, folder in enumerate(order):
        allowed = {*order[: rank + 1], *(["web"] if folder == "query/http" else [])}
        for path in sorted(Path("src", folder).rglob("*.[ch]*")):
            for imported in re.findall(r'^#include "(\w+(?:/\w+)?)/', path.read_text(), re.M):
                if imported not in allowed:
                    yield f"{path} may not include {imported}/: see {TABLE}"


def circle_in_slicer() -> Iterator[str]:
    includes: dict[str, dict[str, Path]] = defaultdict(dict)
    for path in sorted(SLICER.glob("*/**/*.[ch]*")):
        folder = path.relative_to(SLICER).parts[0]
        for imported in re.findall(r'^#include "analysis/slice/(\w+)/', path.read_text(), re.M):
            if imported != folder and "_test." not in path.name:
                includes[folder][imported] = path
    try:
        TopologicalSorter(includes).prepare()
    except CycleError as circle:
        for imported, folder in pairwise(circle.args[1]):
            yield f"{includes[folder][imported]} includes {imported}/, in a circle"


@dataclass
class State:
    folder: str
    fields: set[str]
    readable: set[str]


def states_by_type() -> dict[str, State]:
    owners = {path: path.parent.name for path in SLICER.glob("*/state.h")}
    owners[SLICER / "work/job_link.h"] = "link"
    return {
        name: State(
            folder,
            {field for _, field in FIELD.findall(body)},
            set(re.findall(r"`(\w+)`", "".join(READABLE.findall(body)))),
        )
        for path, folder in owners.items()
        for name, body in STRUCT.findall(path.read_text())
    }


def trespasses(
    path: Path, members: list[tuple[str, str]], states: dict[str, State]
) -> Iterator[str]:
    text = re.sub(r"//.*", "", path.read_text())
    foreign = {kind for kind, _ in members if states[kind].folder != path.parts[len(SLICER.parts)]}
    names = [(kind, rf"(?:\.|->){name}") for kind, name in members if kind in foreign]
    for constant, kind, name in re.findall(r"(const )?\b(\w+)& (\w+)\b(?!\()", text):
        if kind in foreign:
            names.append((kind, rf"(?<![.>\w]){name}"))
            if not constant:
                yield f"{path} may not change {states[kind].folder}/'s {kind}"
    for name in sorted({name for _, name in names}):
        kinds = [states[kind] for kind, other in names if other == name]
        for use in re.finditer(rf"{name}\.(\w+)", text):
            owners = [state for state in kinds if use[1] in state.fields]
            line = text[: use.start()].rpartition("\n")[2]
            if not owners:
                continue
            if CHANGES_AFTER.match(text, use.end()) or CHANGES_BEFORE.search(line):
                yield f"{path} may not change {owners[0].folder}/'s `{use[1]}`"
            elif not any(use[1] in state.readable for state in owners):
                yield f"{path} may not read {owners[0].folder}/'s `{use[1]}`"


def shared_state_in_slicer() -> Iterator[str]:
    states = states_by_type()
    members = [
        (kind, name)
        for record in RECORDS
        for kind, name in FIELD.findall(record.read_text())
        if kind in states
    ]
    for path in sorted(SLICER.rglob("*.[ch]*")):
        if "_test." not in path.name and path.parent.name != EXEMPT:
            yield from sorted(set(trespasses(path, members, states)))


if __name__ == "__main__":
    sys.exit("\n".join([*faults(), *circle_in_slicer(), *shared_state_in_slicer()]) or None)
