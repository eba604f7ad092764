"""Finds types of one name in two files. The linker would silently give both one destructor."""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

NAMESPACE = re.compile(r"namespace ?([\w:]*) ?\{$")
TYPE = re.compile(r"(?:struct|class|enum class|enum) (\w+)( final)?( : .*)? \{")


def shared_types(path: Path) -> Iterator[str]:
    spaces: list[str] = []
    for line in path.read_text().splitlines():
        if opened := NAMESPACE.match(line):
            spaces.append(opened[1])
        elif line.startswith("}  // namespace"):
            spaces.pop()
        elif (defined := TYPE.match(line)) and "" not in spaces:
            yield "::".join([*spaces, defined[1]])


def faults() -> Iterator[str]:
    places = defaultdict(set)
    for path in (*Path("src").rglob("*"), *Path("lab").rglob("*")):
        if path.suffix in (".h", ".cc") and "bpf" not in path.parts:
            for name in shared_types(path):
                places[name].add(str(path))
    for name, paths in places.items():
        if len(paths) > 1:
            yield f"{name} is defined in {' and '.join(sorted(paths))}"


sys.exit("\n".join(faults()) or None)
