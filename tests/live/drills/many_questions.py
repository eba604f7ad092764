"""Twenty users ask questions of nine stitchers that are 70% busy, each with a second between two.

None may fail, each kind must take under 1 s at the median, and answers must stay under 2 s old.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.drill import Drill

load = "--shape=lean", "--rate=6500"
drill = Drill(30, *load, stitchers=9, hosts=600, flags=["--keep-events=5s"], disk="4G")
request = drill.cluster.lines(0, "requests?slowest=1")[0]
slowest, host = "requests?slowest=20&range=-15m..now", f"host={request['hops'][-1]['host']}"
questions = "why", f"why?{host}", slowest, f"{slowest}&{host}", f"requests/{request['id']}"


def user(number):
    answers = []
    while time.time() < drill.began + 25:
        question, began = questions[(number + len(answers)) % len(questions)], time.time()
        status = drill.cluster.get(number % 9, question).status
        answers.append((question, status, time.time() - began))
        time.sleep(1)
    return answers


with ThreadPoolExecutor(20) as pool:
    users = pool.map(user, range(20))
    drill.follow(25)
    answers = [answer for some in users for answer in some]
failed = sum(status != 200 for _, status, _ in answers)
drill.check(not failed, f"{failed} of {len(answers)} questions failed")
for question in questions:
    took = statistics.median(seconds for asked, _, seconds in answers if asked == question)
    drill.check(took < 1, f"{question} took {took:.1f} s")
drill.conclude(oldest=2)
