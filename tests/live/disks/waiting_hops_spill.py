"""2,400 requests of 20 s, with 100 calls each, on a stitcher that has a sixth of the memory.

The hops that wait must go to disk, and the audit must be that of --input.

CONTROL=1: it has enough.
"""

import json

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, DIR, LAB, STITCH, need, run, verdict

tape = f"{DIR}/tape"
load = "--hosts=6", "--threads=400", "--calls=100", "--request=20s", "--length=24s"
need(run(LAB, "crowd", f"--output={tape}", *load).returncode == 0, "no recordings")
offline = json.loads(run(STITCH, "audit", f"--input={tape}", "--json").stdout)
cluster = Cluster(1, memory="1G" if CONTROL else "64M")
cluster.cli("replay", "--speed=max", tape, timeout=120)
try:
    audit = cluster.settle()
except TimeoutError as error:
    verdict(False, str(error))
verdict(audit == offline, f"{audit['unmatched']['over_limit']} events are over_limit")
