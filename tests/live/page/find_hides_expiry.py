"""Find does not say that most of a range's requests have expired, though the API does."""

from tests.live.support.cluster import Cluster
from tests.live.support.page import open_page
from tests.live.support.script import until, verdict

cluster = Cluster(1, etcds=0, disk="32M")
flags = "--shape=lean", "--rate=8000", "--flat-out", "--incident=none"
cluster.fleet("f", 6, 400, *flags).wait()
cluster.settle()
until(lambda: "expired" in cluster.cli("requests", "--slowest=1").stderr, 20, "graphs to expire")
page = open_page("view=find&tier=gateway")
found = page.see("p.muted", "found|matches")
verdict("expired" in page.see("main"), f"the page says only {found!r}")
