"""A host is cut off for 4 s, and its collector then crashes with events in its spool. Another
machine starts under the same name. The first is back after 30 s, well within --wait-for-hosts.

CONTROL=1 gives the other machine another name.
"""

import os
import signal
import time
from pathlib import Path

from tests.live.support.operated import CONTROL, Cluster, Host, log, need, span, verdict

cluster = Cluster()
db = Host(cluster, "db", 8002).on_own_machine().collect()
web = Host(cluster, "web", 8001, db).on_own_machine().collect()
time.sleep(2)
first = time.time()
web.load()
time.sleep(3)
db.cut()
cut = time.time()
time.sleep(2)
web.rest()
last = time.time()
time.sleep(2)  # All that it has of those requests is spooled by then.
os.kill(db.collector.pid, signal.SIGSTOP)
db.heal()
db.collector.kill()
need(list(Path("spool-8002").glob("*.batches")), "nothing is in the spool")
Host(cluster, "db-2" if CONTROL else "db", 8003).on_own_machine().collect()
final = cluster.is_final_within(cut + 30 - time.time(), last)
log(f"{time.time() - cut:.0f} s after the cut: final {final},", cluster.hosts())
time.sleep(max(cut + 30 - time.time(), 0))
db.collect()
time.sleep(5)
need(cluster.is_final_within(60), "nothing becomes final")
listed = cluster.ask(f"requests?range={span(first - 1, last + 1)}")
whole = sum(len(one["hops"]) == 2 for one in listed)
log("note:", cluster.note)
verdict(
    whole == len(web.done) and not final,
    f"nothing final before it is back, and {len(web.done)} whole requests",
    f"final {final}, {whole} whole, {cluster.audit()['unmatched']['late']} late events",
)
