"""A traced callee must not pass for an untraced one, however long it is silent.

CONTROL=1: it is not silent.
"""

from pathlib import Path

from lab.rig.fleet import Fleet
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, STITCH, kill, need, spawn, until, verdict

START, SECONDS = 1767225600, 400


def passed(mark, second):
    return (cluster.json(0, "status")[mark] or 0) >= (START + second) * 10**9


def replay(speed, *paths):
    return spawn([STITCH, "replay", f"--cluster={cluster.addrs}", f"--speed={speed}", *paths], "r")


shape = {"hosts": 3, "rate": 150, "shape": "real", "incident": "none"}
Fleet(seconds=SECONDS, start=START, seed=8, **shape).record(Path("in"))
cluster = Cluster(1, flags=["--wait-for-hosts=3s"], etcds=0)
everyone = replay(5, "in")
until(lambda: passed("final_before_ns", 20), 90, "the first windows")
kill(everyone)
replay("max", *(one for one in Path("in").glob("*.stitch") if CONTROL or one.stem != "ledger-1"))
until(lambda: passed("stored_before_ns", SECONDS), 120, "the last windows")
rows = cluster.lines(0, "requests?range=0..")
need(len(rows) > 800, "too few requests")
wrong = sum("external" in row["tiers"] for row in rows)
verdict(not wrong, f"{wrong} of {len(rows)} stored requests wait for an untraced server")
