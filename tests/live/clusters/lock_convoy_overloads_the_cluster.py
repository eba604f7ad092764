"""Three stitchers with half a core each, which the manual sizes for 1.5 M events a second, get
about 0.2 M. For 70 s, 500 threads of one traced host queue for one mutex, which each holds for a
sleep of 50 us. The cluster must not be overloaded, no other host may be slowed, and `why` must stay
under 10 s old. CONTROL=1: the same threads make as many requests with no lock. Needs cc, and the v1
cpu controller.
"""

import time

from tests.live.support.yard import (
    CONTROL,
    Cluster,
    build_app,
    collect,
    deadline,
    log,
    option,
    resident_mb,
    spawn,
    text,
    verdict,
    void,
)

deadline(280)
app, seconds, threads = build_app(), 70, option("threads", 500)
c = Cluster(3, ["--disk", "3G"], cores=0.5)
c.fleet("f", 6, 300, 20000, "--shape", "real")
collect(c, "hot", [app, "serve", 8001, 8002], "--tier", "hot")
spawn([app, "load", 8001, "/lock/1/50", 4, 10000, 300], "calm")


def events():
    return (c.json(c.asked, "status", 20) or void("no status"))["acknowledged"]


time.sleep(10)
used = c.cpu()
time.sleep(10)
log(f"calm: {(c.cpu() - used) / 10:.2f} cores")
before, used, began = events(), c.cpu(), time.time()
load = spawn(
    [
        app,
        "load",
        8001,
        *(["/plain", threads, 100000] if CONTROL else ["/lock/1/50", threads, 0]),
        seconds,
    ],
    "load",
)
slowed, overloaded, oldest, lag = set(), 0, 0, 0
while load.poll() is None:
    time.sleep(5)
    if status := c.json(c.asked, "status", 20):
        slowed |= {h["host"] for h in status["hosts"] if h["slowed"] and h["host"] != "hot"}
        overloaded += status["overloaded"]
        lag = time.time() - status["final_before_ns"] / 1e9
    asked, why = time.time(), c.json(c.asked, "why", 30)
    age = time.time() - (why["at_ns"] / 1e9 if why else asked)
    oldest = max(oldest, age)
    log(
        f"final results {lag:.0f} s old; `why` took {time.time() - asked:.1f} s and is"
        f" {age:.0f} s old" + ("" if why else ", with no answer")
    )
took = time.time() - began
log(
    (
        f"{int(text(load, 'out')) / seconds:.0f} requests a second at that host; the cluster took"
        f" {(events() - before) / took:.0f} events a second with"
        f" {(c.cpu() - used) / took:.2f} cores,"
    ),
    f"and up to {max(resident_mb(p, 'VmHWM') for p in c.node.values())} MB in one stitcher",
)
verdict(
    (
        not overloaded,
        (
            f"`status` said overloaded {overloaded} times, and final results were {lag:.0f} s old"
            " at the end"
        ),
    ),
    (not slowed, f"{len(slowed)} of the 6 other hosts were slowed"),
    (oldest < 10, f"`why` was up to {oldest:.0f} s old"),
)
