"""Holds the #include lines of src/ against the table of folders in docs/architecture.md."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

TABLE = Path("docs/architecture.md")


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


if __name__ == "__main__":
    sys.exit("\n".join(faults()) or None)
