"""Holds the #include lines of src/ against the table of folders in docs/architecture.md.

The slicer's own folders have no table, and may include each other in any way but a circle.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise
from pathlib import Path

TABLE = Path("docs/architecture.md")
SLICER = Path("src/analysis/slice")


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


if __name__ == "__main__":
    sys.exit("\n".join([*faults(), *circle_in_slicer()]) or None)
