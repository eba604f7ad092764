"""30 hosts send to three stitchers. 5,000 others come, and stop cleanly, 500 at a time, as in a day
of autoscaling. A minute after the last has gone, the 30 must cost at most twice what they did
before. The stitchers then get the CPU quota that the 30 had filled to 40%, and final results must
keep up. CONTROL=1: no host comes or stops. Needs the v1 cpu controller.
"""

import time

from tests.live.support.yard import CONTROL, NEVER, Cluster, deadline, log, option, verdict, void

deadline(330)
c = Cluster(3, ["--disk", "2G"], cores=4)
c.fleet("k", 30, 600, 10000, "--shape", "real")


def cores(seconds):
    used = c.cpu()
    time.sleep(seconds)
    return (c.cpu() - used) / seconds


def state():
    status = c.json(c.asked, "status", 30)
    if not status:
        return NEVER, "no status"
    lag = time.time() - status["final_before_ns"] / 1e9
    return (
        lag,
        f"{len(status['hosts'])} hosts, final results {lag:.0f} s old,"
        f" {sum(h['slowed'] for h in status['hosts'])} slowed"
        + ", overloaded" * status["overloaded"],
    )


time.sleep(10)
before = cores(15)
log(f"before: {before:.2f} cores;", state()[1])
for wave in range(0 if CONTROL else option("waves", 10)):
    if c.fleet(
        f"ip-10-0-{wave}.eu-west-1.compute.internal",
        500,
        2,
        300,
        "--shape",
        "real",
        network=1 + wave,
    ).wait():
        void("a fleet failed")
    time.sleep(2)
time.sleep(60)
after = cores(15)
lag, words = state()
log(f"after: {after:.2f} cores;", words)
if lag > 5:
    void("results are old with no quota")
c.quota(before / 0.4 / 3)
for _ in range(5):
    used, (lag, words) = cores(12), state()
    log(f"with {c.cores:.2f} cores each: {used:.2f} in use;", words)
verdict(
    (after < 2 * before, f"the same 30 hosts take {after:.2f} cores, against {before:.2f} before"),
    (lag < 10, "under the quota: " + words),
)
