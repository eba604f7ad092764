"""Answers about the time before a new node's collector began must say that it had none.

CONTROL=1: the collector is of no pool, so nothing says that its machine was meant to be traced.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, until, verdict


def await_seal():
    now = time.time_ns() + 10**9
    until(lambda: (cluster.json(0, "status")["stored_before_ns"] or 0) > now, 60, "the seal")


def note_of(begin, end):
    return cluster.json(0, f"extent?range={begin:.3f}..{end:.3f}")["note"] or ""


cluster = Cluster(1, etcds=0)
cluster.fleet("old", 3, 120, "--rate=400", "--incident=none")
until(lambda: cluster.json(0, "status")["acknowledged"], 40, "the fleet")
await_seal()
begin = time.time()
await_seal()
end = time.time()
cluster.collect("node-2", "sleep", "600", flags=[] if CONTROL else ["--pool=nodes"])
until(lambda: len(cluster.json(0, "status")["hosts"]) == 4, 40, "the new node")
await_seal()
later = time.time()
await_seal()
before, after = note_of(begin, end), note_of(later, later + 1)
verdict(
    ("node-2 had no collector" in before) != bool(CONTROL) and "node-2" not in after,
    f"before its collector began: {before!r}; afterwards: {after!r}",
)
