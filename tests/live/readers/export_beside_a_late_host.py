"""While one host holds the seal, `otlp --provisional` must send another's requests, once each."""

import signal

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, Receiver, web
from tests.live.support.script import STITCH, spawn, until, verdict

CARTS = "?endpoint=GET%20/cart"
cluster = Cluster(1, etcds=0)
receiver = Receiver()
web(cluster, "web-1", "web", 8001)
late = web(cluster, "web-2", "web", 8002)
Load([8001, 8002], ["/pay"], 100, 1).wait()
cluster.late()
flags = f"--cluster={cluster.addrs}", f"--endpoint={receiver.url}", "--range=1h"
spawn([STITCH, "otlp", "--follow", "--provisional", *flags], "otlp")
late.send_signal(signal.SIGSTOP)
made = len(Load([8001], ["/cart"], 50, 2).wait())


def ids(query: str = "") -> list[str]:
    return [each["id"].zfill(32) for each in cluster.lines(0, "requests" + query) or []]


def sent(query: str = "") -> int:
    return len(receiver.roots().keys() & ids(query))


until(lambda: sent(CARTS) == made, 20, "the export beside a late host")
marked = any(b"stitch.provisional" in body for body in receiver.bodies)
late.send_signal(signal.SIGCONT)
cluster.late()
# The exporter reads final windows first, so it has passed the earlier ones once these are sent.
made += len(Load([8001], ["/cart"], 50, 1).wait())
until(lambda: sent(CARTS) == made and sent() == len(ids()), 40, "the rest")
twice = sum(count > 1 for count in receiver.roots().values())
verdict(marked and not twice, f"{twice} of {len(ids())} were sent twice; marked: {marked}")
