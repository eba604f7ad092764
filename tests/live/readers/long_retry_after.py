"""`otlp` ignores a Retry-After of a day.

Each of its connections may have sent a batch before the first reply comes, but none again.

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
otlp = "otlp", "--endpoint", receiver.url, "--patience=4s"
cluster.cli(*otlp, "--connections=1")
alone = receiver.refused
need(alone, "nothing was sent")
cluster.cli(*otlp)
posts = receiver.refused - alone
receiver.busy = False
cluster.cli(*otlp)
batches = len(receiver.bodies)
verdict(
    alone == 1 and 0 < posts <= batches,
    f"{alone} posts in 4 s on one connection, and by default {posts} of {batches} batches",
)
