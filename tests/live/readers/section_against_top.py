"""In a config file, `cluster` in a section does not beat `input` at the top, but is an error.

CONTROL=1 leaves `input` out.
"""

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, STITCH, run, verdict, write

cluster = Cluster(1, etcds=0)
cluster.fleet("f", 3, 5, "--shape=lean", "--rate=2000", "--flat-out").wait()
cluster.settle()
top = "" if CONTROL else 'input = "elsewhere"'
file = write("stitch.toml", f'{top}\n[why]\ncluster = "{cluster.addrs}"\n')
why = run(STITCH, "why", "--config", file)
verdict(why.returncode == 0, f"exit code {why.returncode}: {why.stderr!r}")
