"""A small host vanishes for good every 0.75 s, and one more is always 30 s late. Nobody acts.

CPU must not double, `why` must take under 1 s, and the export must stay under 150 s old. No window
may become final without those hosts, until they are retired.
"""

import time

from tests.live.support.drill import Drill, repeat
from tests.live.support.readers import Receiver, fields, inside
from tests.live.support.script import STITCH, kill, spawn

drill = Drill(320, "--rate=20000", stitchers=3, hosts=24, busy=None, flags=[], disk="20G")
cluster, receiver = drill.cluster, Receiver()
slow = sorted(one["latency_ns"] for one in cluster.lines(0, "requests?range=-6s..-3s&brief=true"))
export = f"--endpoint={receiver.url}", f"--slower-than={slow[len(slow) * 98 // 100] / 1e6:.3f}ms"
spawn([STITCH, "otlp", "--follow", f"--cluster={cluster.addrs}", *export], "otlp")
exported, ages = time.time(), []


def read_export():
    global exported
    bodies = [receiver.bodies.pop() for _ in receiver.bodies[:]]
    for span in inside(inside(inside(bodies, 1), 2), 2):
        exported = max(exported, int.from_bytes(dict(fields(span))[8], "little") / 1e9)
    ages.append(time.time() - exported)


repeat(read_export, 2)
light = "--shape=lean", "--incident=none"
spot = cluster.fleet("spot", 400, 400, *light, "--rate=100", "--network=1", "--die-every=0.75")
far = cluster.fleet("far", 3, 400, *light, "--rate=1000", "--network=2", "--hold-back=30")
drill.follow(10)
first = drill.follow(30)
drill.follow(170)
last = drill.follow(30)
drill.check(last < 2 * first, f"{first:.2f} cores at first and {last:.2f} at the end")
drill.check(max(ages) <= 150, f"the export was up to {max(ages):.0f} s old")
drill.check(drill.mark("final") < drill.began + 10, "no window may be final without a silent host")
with drill.final_again("`retire`"):
    kill(spot)
    kill(far)
    time.sleep(5)
    cluster.cli("retire", *{h["host"] for h in drill.status["hosts"] if h["host"][:2] != "f-"})
    drill.follow(65)
took = max(seconds for began, _, seconds, _ in drill.verdicts if began >= drill.began)
drill.check(took < 1, f"`why` took up to {took:.1f} s")
drill.conclude()
