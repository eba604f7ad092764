"""`replay --shift` stops for 14 s beside a host that goes on, so windows are stored without it.

Its requests must be whole, and it must soon keep nobody waiting.
"""

import collections
import json
import shutil
import time

from tests.live.support.by_hand import Host, Site
from tests.live.support.script import ROOT, STITCH, need, run, spawn, stop, verdict

shutil.unpack_archive(ROOT / "lab/demo/recording.tar.xz", "recording")
site = Site()


def by_hops(requests):
    return dict(collections.Counter(len(request["hops"]) for request in requests))


site.serve()
Host(site, "web", 8001).collect()
replay = spawn([STITCH, "replay", site.flag, "--shift", "recording"], "replay")
time.sleep(9)
stop([replay])
time.sleep(14)
site.run("replay", "--shift", "recording")
behind = time.time() - site.ask("status")[0]["stored_before_ns"] / 1e9
site.await_final()
need(site.ask("audit")[0]["supplements"], "nothing was stored without it")
resumed = by_hops(site.ask("requests", "--range=2020-01-01..", "--origin=all"))
offline = run(STITCH, "requests", "--input=recording", "--origin=all", "--json").stdout
whole = by_hops(map(json.loads, offline.splitlines()))
verdict(
    resumed == whole and behind < 8,
    f"requests by their number of hops: {resumed}, for {whole}; stored {behind:.0f} s behind",
)
