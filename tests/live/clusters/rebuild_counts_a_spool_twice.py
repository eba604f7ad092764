"""A disk image holds a spool with unsent batches. Two machines boot from it, one after the other.

In between, etcd loses its disk and the stitchers rebuild it. CONTROL=1 only restarts etcd.
"""

import shutil
import time

from tests.live.support.operated import CONTROL, Cluster, Host, log, must, need, span, verdict

cluster = Cluster()
other = Host(cluster, "other", 8002).collect()
web = Host(cluster, "web", 8001).on_own_machine().collect()
time.sleep(2)
web.cut()
first = time.time()
web.load()
time.sleep(6)
web.rest()
last = time.time()
web.collector.stop()
need("wait in" in web.collector.text(), "nothing is in the spool")
must("cp", "-a", "spool-8001", "spool-8003")
web.heal()
web.collect()
time.sleep(3)
need(cluster.is_final_within(60), "nothing becomes final")


def count():
    return len(cluster.ask(f"requests?late=true&origin=all&range={span(first - 1, last + 1)}"))


before = count()
need(before == len(web.done), f"{before} of {len(web.done)} requests are listed")
time.sleep(3)
cluster.etcd[0].kill()
if not CONTROL:
    shutil.rmtree("etcd0")
cluster.start_etcd(0, *["--bootstrap"] * (not CONTROL))
need(cluster.is_final_within(60, time.time() + 3), "etcd is not rebuilt")
clone = Host(cluster, "web-2", 8003).on_own_machine().collect()
time.sleep(6)
need(cluster.is_final_within(60), "nothing becomes final")
after = count()
log("note:", cluster.note)
for host in web, other, clone:
    host.collector.stop()
audit = cluster.settle()
made = web.events() + other.events() + clone.events()
log("balanced:", audit["balanced"], "supplements:", audit["supplements"])
verdict(
    audit["acknowledged"] == made and after == before,
    f"{made} events acknowledged, and {before} requests with --late",
    f"{audit['acknowledged']} events, and {after} requests",
)
