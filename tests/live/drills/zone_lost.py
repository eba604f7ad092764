"""One of three zones of stitchers that are 55% busy is lost. Answers may get 5 s old."""

from tests.live.support.drill import Drill

drill = Drill(80, stitchers=9, hosts=54, busy=0.55, zones=3)
with drill.final_again("the loss"):
    for i in drill.order:
        if i % 3 == (drill.asked + 1) % 3:
            drill.kill(i)
    drill.follow(80)
drill.check(not drill.status["results_lost"], "no stored result may be lost")
drill.conclude(oldest=5)
