"""An incident of two hours, after ten calm minutes, ends and is never stored. So it changes later.

A recording is replayed in two parts, so that the stitcher sees the end some time after the start,
as it does in real time. It is then restarted with short retention, in place of waiting for a day.

CONTROL=1 has an incident of ten minutes. CALM and LASTS give other seconds.
"""

import os
import time

from lab.rig.programs import STITCH
from tests.live.support.stitchers import (
    CONTROL,
    DIR,
    Cluster,
    fleet_command,
    log,
    must,
    need,
    run,
    spawn,
    until,
    verdict,
)

START = 1767225600
calm = int(os.environ.get("CALM", 600))
lasts = int(os.environ.get("LASTS", 600 if CONTROL else 7200))
total = calm + lasts + 600
load = "--hosts=3", f"--seconds={total}", "--rate=500", "--shape=lean", f"--start={START}"
period = f"--incident-from={calm / total}", f"--incident-to={(calm + lasts) / total}"
must(*fleet_command("f", *load, *period), f"--output={DIR}/tape", timeout=300)
cluster = Cluster(1, etcd=False)
replay = STITCH, "replay", f"--cluster={cluster.addrs}"


def play_until(second, speed):
    process = spawn("replay", *replay, f"--speed={speed}", DIR / "tape")
    until(
        200,
        lambda: (cluster.status()["stored_before_ns"] or 0) / 1e9 >= START + second,
        "the replay",
    )
    process.kill()
    process.wait()
    time.sleep(7)


def read():
    rows = cluster.lines(0, "incidents", 60)
    need(rows is not None, "no list")
    return rows, cluster.json(0, f"why?incident={incident}", 60)


play_until(calm + lasts - 400, 400)
going_on = cluster.lines(0, "incidents", 60)
need(len(going_on) == 1 and not going_on[0]["ended_ns"], f"one incident should go on: {going_on}")
incident = going_on[0]["incident"]
play_until(total - 100, 100)
run(*replay, "--speed=max", DIR / "tape")
need(cluster.settled(), "the audit did not catch up")
time.sleep(12)
rows, why = read()
need(len(rows) == 1 and rows[0]["ended_ns"], f"one incident should have ended: {rows}")
log(why["verdict"])
log("the file of stored incidents has", (cluster.data(0) / "incidents").stat().st_size, "bytes")

cluster.kill(0)
cluster.flags += ["--keep-graphs=1s", "--thin-after=1s"]
cluster.start(0)
until(30, lambda: cluster.get(0, "/readyz")[0] == 200, "the stitcher")
asked = f"requests?slowest=1&range={START + calm + lasts - 60}..{START + calm + lasts}"
until(90, lambda: "only examples" in (cluster.get(0, asked)[2] or ""), "thinning")
time.sleep(8)
later_rows, later = read()
changed = sorted(key for key in why | later if why.get(key) != later.get(key))
for key in changed:
    log(f"{key}: {str(why.get(key))[:300]}\n{'':7}is now: {str(later.get(key))[:300]}")
verdict(
    not changed and rows == later_rows,
    "the same incident",
    f"{changed} changed; the list is {'the same' if rows == later_rows else 'another'}",
)
