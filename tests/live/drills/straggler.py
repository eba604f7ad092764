"""One of nine stitchers that are 70% busy keeps only half of its CPU."""

from tests.live.support.drill import Drill

drill = Drill(65, stitchers=9, hosts=54)
with drill.final_again("the cut"):
    drill.limit(drill.order[-1], drill.cores / 2)
    drill.follow(65)
drill.conclude()
