"""Twelve stitchers have 3,000 hosts of 100 events a second. A sixth of them is cut off for 12 s.
The coordinator's event loop must use under 17% of the CPU that simulating those hosts takes, which
stands for the machine's speed. No stitcher may be marked down, and results must be final again
within 20 s of the hosts' return. It needs 7 CPUs and a minute. hosts=5000 stitchers=24 is the real
size, and needs about 12 CPUs (not tried with so many).
"""

import os
import statistics
import time

from tests.live.support.yard import (
    Cluster,
    Watch,
    cpu,
    deadline,
    log,
    option,
    sleep_until,
    until,
    verdict,
    void,
)

deadline(180)
hosts, count, most = option("hosts", 3000), option("stitchers", 12), option("most", 0.17)
c = Cluster(count, ["--memory", "4G"])
fleets = [
    c.fleet(
        f"f{i}",
        1000,
        70,
        100,
        "--shape",
        "real",
        "--cut-hosts",
        166,
        "--cut-from",
        26,
        "--cut-for",
        12,
    )
    for i in range(hosts // 1000)
]
began, watch = time.time() + 1, Watch(c, 0.6 * hosts / 4)


def loop(p):
    for task in os.scandir(f"/proc/{p.pid}/task"):
        try:
            if open(task.path + "/comm").read() == "stitch-loop\n":
                return int(open(task.path + "/schedstat").read().split()[0]) / 1e9
        except OSError:
            pass
    void("a stitcher has ended")


def read():
    return [loop(c.node[i]) for i in c.order] + [c.cpu(), sum(map(cpu, fleets)), time.time()]


def spent(what, before, after):
    *loops, stitchers, made, took = [b - a for a, b in zip(before, after)]
    log(
        (
            f"{what}: loops use {loops[0] / took:.3f} of a core on the coordinator and"
            f" {statistics.median(loops) / took:.3f} at the median;"
        ),
        (
            f"stitchers {stitchers / took:.2f} cores, hosts {made / took:.2f}; coordinator to hosts"
            f" {loops[0] / made:.3f}"
        ),
    )
    return loops[0] / made


readings = []
for second in 14, 26, 38:
    sleep_until(began + second)
    readings.append(read())
if any(p.poll() is not None for p in fleets):
    void("a fleet has ended")
spent("calm", *readings[:2])
spent("cut off", *readings[1:])
part = spent("both", readings[0], readings[2])
sleep_until(began + 41)
final = until(lambda: watch.lag() < 5, option("after", 17))
downs = c.logged(" is down")
verdict(
    (
        part < most,
        f"the coordinator's loop took {part:.1%} of what the hosts did ({most:.0%} are allowed)",
    ),
    (not downs, f"a stitcher was called down in {downs} lines (none is allowed)"),
    (
        final,
        (
            f"results were {watch.lag():.0f} s old {time.time() - began - 38:.0f} s after the"
            " return (5 s after 20 s are allowed)"
        ),
    ),
)
