"""A nearly idle host is always 30 s late, on stitchers that are 70% busy. It may add 15% CPU."""

import time

from tests.live.support.drill import Drill

drill = Drill(165)
late = "--shape=real", "--rate=1000", "--incident=none", "--network=1", "--hold-back=30"
drill.cluster.fleet("far", 3, 200, *late)
drill.follow(45)
steady = time.time()
cost = drill.follow(120) / drill.calm
lag = max(at - final for at, _, final in drill.since(steady))
drill.check(cost < 1.15, f"{cost:.2f} times the calm CPU")
drill.check(lag < 40, f"final results up to {lag:.0f} s old")
drill.conclude()
