"""`stacks` must have the same rows from a cluster of three as from the same recordings."""

import runpy
from collections import Counter

runpy.run_module(
    "tests.live.readers.stacks_differ_by_cluster",
    {"SUMMED": lambda folded: Counter(folded.splitlines())},
)
