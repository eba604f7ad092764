"""The load is three times what six stitchers can take for 120 s, and one of them restarts.

Events must become final at 80% of capacity, and the seal must never stand for 10 s.
"""

from itertools import groupby

from tests.live.support.drill import NEVER, Drill
from tests.live.support.script import kill

drill = Drill(150, hosts=24, busy=0.5, flags=["--keep-events=5s"])
first = drill.mark("final")
more = "--shape=real", "--rate=200000", "--incident=none", "--network=1"
surge = drill.cluster.fleet("surge", 48, 150, *more)
drill.follow(40)
drill.kill(drill.order[-1])
drill.follow(10)
drill.restart(drill.order[-1])
drill.follow(70)
last = drill.mark("final")
stands = [[look[0] for look in run] for _, run in groupby(drill.since(), lambda look: look[2])]
stood = max(times[-1] - times[0] for times in stands)
kill(surge)
drill.limit_all(2)
windows = drill.cluster.lines(drill.asked, f"windows?range={first:.1f}..{last:.1f}")
capacity = 2 * drill.events / 0.5
goodput = sum(window["events"] for window in windows) / 120 / capacity
drill.check(goodput >= 0.8, f"goodput {goodput:.0%}")
drill.check(stood <= 10, f"the seal stood for {stood:.0f} s")
drill.conclude(oldest=NEVER)
