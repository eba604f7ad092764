"""A cluster is started anew with the same certificates, and a node's pod starts before it.

The commands are the chart's.
"""

import shutil

from tests.live.support.by_hand import Host, Site
from tests.live.support.script import STITCH, need, spawn, stop, verdict
from tests.live.support.upkeep import within

site = Site(tls=True)
stitcher = site.serve()
web = Host(site, "web", 8001)
stop([stitcher])
shutil.rmtree("data")

enrol = [STITCH, "enrol", site.flag, *site.certs("enrol"), "--host=web", "--output=certs/web"]
need(spawn([*enrol, "--or-keep"], "first").wait(60) == 0, "the old certificate was not kept")
web.collect()
sidecar = spawn([*enrol, "--stay"], "sidecar")
site.serve()
sends = within(60, lambda: any(host["acknowledged"] for host in site.ask("status")[0]["hosts"]))
verdict(sends and sidecar.poll() is None, f"the node sends: {sends}")
