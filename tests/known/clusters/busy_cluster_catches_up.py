"""Six stitchers under CPU quotas are 85 to 90% busy with the standard mix. One host is cut off for
3 s. The cluster must stop joining every window twice: results must be under 4 s old again within 30
s, and answers never 10 s old. The quota is `room` times what the calm load took without one. It
then follows the CPU that the hosts take, which stands for the machine's speed. It needs 6 CPUs, the
v1 cpu controller and 80 s. It is near the edge, so judge by three runs. CONTROL=1: none is cut off.
"""

import json
import time

from tests.live.support.yard import (
    CONTROL,
    Cluster,
    Watch,
    cpu,
    deadline,
    detach,
    log,
    option,
    quantile,
    text,
    until,
    verdict,
    void,
)

deadline(200)
room, cut_from, cut_for, most, hosts, rate = (
    option("room", 1.25),
    24,
    option("cut", 3),
    option("most", 30),
    24,
    200000,
)
c = Cluster(6, ["--disk", "3G", "--keep-events", "5s", "--keep-graphs", "30s"], cores=1)
fleets = [
    c.fleet(
        f"f{i}",
        hosts,
        cut_from + cut_for + most + 9,
        rate,
        "--shape",
        "fleet",
        "--threads",
        2,
        *([] if CONTROL or i else ["--cut-hosts", 1, "--cut-from", cut_from, "--cut-for", cut_for]),
    )
    for i in range(3)
]
cut = time.time() + 0.5 + cut_from


def made():
    return sum(map(cpu, fleets))


time.sleep(6)
before = c.cpu(), made()
time.sleep(10)
part = room * (c.cpu() - before[0]) / (made() - before[1]) / len(c.node)


def follow_the_machine(seen=[(time.time() - 10, before[1])]):
    while all(p.poll() is None for p in fleets):
        seen.append((time.time(), made()))
        (then, old), (now, new) = seen[max(0, len(seen) - 5)], seen[-1]
        c.quota(part * (new - old) / (now - then))
        time.sleep(1)


detach(follow_the_machine)
time.sleep(0.2)
log(f"{c.cores:.2f} cores for each stitcher")
watch = Watch(c, 0.6 * 3 * hosts * rate / 2250 / 2)
watch.follow(cut - time.time(), 8)
watch.follow(cut_for, 10)
returned = time.time()
watch.follow(most + 6, 6)
age, again = quantile(watch.ages(cut), 0.99), watch.final_again(returned, 4)
log(
    f"answers were {quantile(watch.ages(returned), .5):.1f} s old at p50 after the return, and"
    f" results {watch.lag():.0f} s at the end; {c.logged('join failed')} joins failed"
)
until(lambda: all(p.poll() is not None for p in fleets), 8)
if any(json.loads(text(p, "out") or "{}").get("most_behind_ns", 0) > 2e9 for p in fleets):
    void("this machine could not make the load in time")
verdict(
    (age < 10, f"answers were {age:.1f} s old at p99 (10 s are allowed)"),
    (
        again <= most,
        f"results were final again {again:.0f} s after the return ({most} s are allowed)",
    ),
)
