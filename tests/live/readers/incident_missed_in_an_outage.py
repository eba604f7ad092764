"""Two of five stitchers are down for a while, just after an incident whose results they hold. Once
they are back it is listed again, but it is never stored.

CONTROL=1 leaves them running.
"""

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
    spawn,
    until,
    verdict,
)

START = 1767225600
load = "--hosts=3", "--seconds=1200", "--rate=1500", "--shape=lean", f"--start={START}"
must(
    *fleet_command("f", *load, "--incident-from=0.25", "--incident-to=0.28"), f"--output={DIR}/tape"
)
cluster = Cluster(2)
cluster.addrs = ",".join(map(cluster.addr, range(5)))
replay = STITCH, "replay", f"--cluster={cluster.addrs}"


def play_until(second, speed):
    process = spawn("replay", *replay, f"--speed={speed}", DIR / "tape")
    until(
        60,
        lambda: (cluster.status()["stored_before_ns"] or 0) / 1e9 >= START + second,
        "the replay",
    )
    process.kill()
    process.wait()
    time.sleep(2)


def restart(nodes):
    for i in nodes:
        cluster.kill(i)
    for i in nodes:
        cluster.start(i)
    until(60, lambda: all(cluster.get(i, "/readyz")[0] == 200 for i in nodes), "the stitchers")
    until(60, lambda: cluster.repaired(), "the repair")


def is_dispensable(pair):
    pairs = [{one["owner"], one["follower"]} for one in cluster.status()["hosts"]]
    spare = [file for i in cluster.node for file in cluster.data(i).glob("result-*-standin-*")]
    return not spare and set(map(cluster.addr, pair)) not in pairs


pair = [0, 1]
play_until(350, 40)
for i in (2, 3, 4):
    cluster.start(i)
cluster.status = lambda: Cluster.status(cluster, 2)
until(30, lambda: len(cluster.status()["nodes"]) == 5, "the new stitchers")
# Each is restarted in turn, so that the streams and new results move to the others.
for i in pair:
    cluster.kill(i)
    time.sleep(3)
    play_until(370 + 20 * i, 10)
    restart([i])
until(70, lambda: is_dispensable(pair), "the two to be dispensable")
if not CONTROL:
    for i in pair:
        cluster.kill(i)
    time.sleep(4)
play_until(900, 50)
time.sleep(7)
log("meanwhile:", cluster.get(2, "incidents"))
restart(pair)
must(*replay, "--speed=max", DIR / "tape")
need(cluster.settled(), "the audit did not catch up")
time.sleep(12)
rows = cluster.lines(0, "incidents")
need(len(rows) == 1 and rows[0]["ended_ns"], f"one incident should have ended: {rows}")
log("the file of stored incidents has", (cluster.data(0) / "incidents").stat().st_size, "bytes")
# docs/api.md: the end is null if it outlasts the question's range and is not stored yet.
part = cluster.lines(0, f"incidents?range={START + 280}..{START + 325}")
need(len(part) == 1, f"one incident should be listed: {part}")
verdict(
    part == rows,
    f"the stored incident, which ended at {rows[0]['ended_ns']}",
    f"the end {part[0]['ended_ns']}",
)
