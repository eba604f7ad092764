"""Find ticks "Failed only" for `failed=false`, and ignores `entry`."""

from tests.live.support.cluster import Cluster
from tests.live.support.page import LEAN, URL, open_page
from tests.live.support.script import verdict

cluster = Cluster(1, etcds=0)
cluster.fleet("f", 3, 5, *LEAN, "--flat-out").wait()
cluster.settle()
page = open_page("view=find&failed=false")
page.see("p.muted", "found")
ticked = page.find("input[name=failed]").is_selected()
page.open(f"{URL}#view=find&entry=ledger")
page.see("p.muted, [role=alert]", r"\w")
listed = len(page.texts("tbody tr"))
verdict(not ticked and not listed, f"ticked: {ticked}; {listed} requests for a tier with none")
