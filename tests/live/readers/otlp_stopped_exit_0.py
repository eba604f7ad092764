"""A one-off `otlp` whose receiver is down is stopped by SIGTERM, as by `timeout` or a job's
deadline. It exits 0 with nothing sent.
"""

import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Receiver
from tests.live.support.script import CONTROL, STITCH, err, kill, log, need, out, spawn, verdict

cluster = Cluster(1, etcds=0)
cluster.fleet("f", 3, 5, "--shape=lean", "--rate=2000", "--flat-out").wait()
cluster.settle()
receiver = Receiver()
receiver.busy = not CONTROL
want = len(cluster.lines(0, "requests"))
need(want, "no requests")
otlp = spawn([STITCH, "otlp", "--cluster", cluster.addrs, "--endpoint", receiver.url], "otlp")
time.sleep(4)
kill(otlp, signal.SIGTERM)
sent = len(receiver.roots())
log(out(otlp).strip(), err(otlp).splitlines()[-1:])
verdict(
    sent == want or otlp.returncode != 0,
    f"exit code {otlp.returncode} with {sent} of {want} requests sent",
)
