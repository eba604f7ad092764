"""Two collectors have one --host. The first is cut off and given up. No final window says so."""

import time

from tests.live.support.chain import SECOND, Chain, aligned, made_by_client, span
from tests.live.support.plans import await_final
from tests.live.support.script import CONTROL, log, need, verdict

cluster = Chain(1, etcds=0, flags=["--silence-limit=5s"])
cluster.trace(["web-1"])
cluster.serve("web-2")
cluster.attach("web-2", name="web-2" if CONTROL else "web-1")
cluster.await_collectors()
client = cluster.client(28, rate=20, hosts=["web-1", "web-2"])
time.sleep(4)
cluster.cut_host("web-1")
begin = aligned(time.time_ns()) + 2 * SECOND
time.sleep(16)
end = aligned(time.time_ns()) - 3 * SECOND
reply = cluster.get(0, f"requests?final=true&range={span(begin, end)}")
need(reply.status == 200, reply.body)
windows = cluster.lines(0, f"windows?range={span(begin, end)}")
cluster.heal()
client.wait()
await_final(cluster)
made = sum(begin <= c["end"] < end for c in made_by_client())
audit = cluster.json(0, "audit")
log(audit["unmatched"], audit["missing"], reply.note)
named = sum(bool(x["sealed_without"]) for x in windows)
verdict(
    named == len(windows),
    f"{named} of {len(windows)} windows name it; {len(reply.lines())} of {made} requests",
)
