"""A sixth of the hosts is cut off for 45 s, from stitchers that are 70% busy."""

from tests.live.support.drill import READY_AT, Drill

cut = "--cut-hosts=8", f"--cut-from={READY_AT}", "--cut-for=45"
drill = Drill(145, "--shape=real", "--rate=80000", *cut)
drill.follow(45)
with drill.final_again("their return"):
    drill.follow(100)
drill.conclude()
