"""A host dies and is retired. What it had sent must be in windows, and not `late`."""

import time

from tests.live.support.world import CONTROL, KILL, TERM, final_after, kill, under_load, verdict

w, client = under_load(25, flags=["--wait-for-hosts=5s"])
kill(w.collectors["db-1"], TERM if CONTROL else KILL)
if not CONTROL:
    time.sleep(2)
    w.cli("retire", "db-1")
final_after(w, client)
verdict(not (n := w.json(0, "audit")["unmatched"]["late"]), "no late event", n)
