"""`otlp` ignores a Retry-After of a day.

With more connections, other batches would be sent before the first reply has come.

CONTROL=1: an hour.
"""

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Receiver
from tests.live.support.script import CONTROL, need, verdict

cluster = Cluster(1, etcds=0)
cluster.fleet("f", 3, 5, "--shape=lean", "--rate=2000", "--flat-out").wait()
cluster.settle()
receiver = Receiver()
receiver.busy, receiver.retry_after = True, 3600 if CONTROL else 86400
cluster.cli("otlp", "--endpoint", receiver.url, "--patience=4s", "--connections=1")
need(receiver.refused, "nothing was sent")
verdict(receiver.refused == 1, f"{receiver.refused} posts in 4 s")
