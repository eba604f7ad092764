"""An idle host that serves no request is cut off for longer than --wait-for-hosts. The only client
has been calling another host all along. It runs in an untraced container, which was there when the
collectors started. Its requests must stay `outside`, and be counted and exported. CONTROL=1: the
client's container is made after the collectors have started. WAIT=90 uses the default wait.
"""

import os
import time

from tests.live.support.world import CONTROL, World, log, read_lines, verdict, void

WAIT = int(os.environ.get("WAIT", 5))
w = World(3, etcds=1, flags=[f"--wait-for-hosts={WAIT}s"], apart=False)
if not CONTROL:
    w.inside("outside")
w.trace(["web-1", "db-1"])
w.export("stored", 24318, "--follow")
client = w.client(35 + WAIT + 20, rate=20, hosts=["web-1"])
time.sleep(25)
w.cut_host("db-1")
time.sleep(WAIT + 20)
log("why:", w.json(0, "why")["verdict"])
log(
    "metrics:",
    [
        line
        for line in w.ask(0, "/metrics")[1].splitlines()
        if line.startswith(("stitch_verdict_stopped", "stitch_last_minute_origins"))
    ],
)
w.heal("db-1")
client.wait()
w.final_past(time.time_ns()) or void("nothing became final")
time.sleep(2.5)
made, windows = len(read_lines("client.jsonl")), w.lines(0, "windows")
listed, late, unknown = (
    len(w.lines(0, "requests")),
    len(w.lines(0, "requests?late=true")),
    sum(x["origins"]["unknown"] for x in windows),
)
exported = len({s[5] for post in read_lines("stored.jsonl") for s in post["spans"] if s[5]})
counted = sum(
    float(line.split()[-1])
    for line in w.ask(0, "/metrics")[1].splitlines()
    if line.startswith("stitch_request_duration_seconds_count")
)
log("incidents:", [(x["state"], x["verdict"]) for x in w.lines(0, "incidents")])
verdict(
    listed == late == exported == counted == made,
    f"all {made} requests of the client, none of which touched the silent host",
    (
        f"{listed} listed, {late} with --late, {exported} exported and {counted:.0f} in the"
        f" counters; {unknown} are final as `unknown`"
    ),
)
