"""One of six stitchers that are 70% busy is killed, and started again after 70 s."""

from tests.live.support.drill import Drill

drill = Drill(140)
victim = drill.order[-1]
with drill.final_again("the death"):
    drill.kill(victim)
    drill.follow(70)
with drill.final_again("the return"):
    drill.restart(victim)
    drill.follow(70)
starved = sum(node["starved"] for node in drill.status["nodes"])
drill.check(not starved, f"{starved} are called short of CPU")
drill.conclude()
