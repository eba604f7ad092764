"""One of two web servers' collectors has been cut off for 20 s, with default settings, and that
server's requests are 40 ms slower. A question about the last 4 s must not be answered `calm` with
no caveat. CONTROL=1: it asks about the last 10 s.
"""

import time

from tests.live.support.world import CONTROL, World, log, verdict, void

w = World(3, etcds=1)
w.trace(["web-1", "web-2"])
w.client(60, rate=60, hosts=["web-1"])
w.client(60, seed=2, rate=30, shape="25", hosts=["web-2"])
time.sleep(22)
w.cut_host("web-2")
time.sleep(20)
answers = []
for _ in range(8):
    answers.append(w.json(0, f"why?range=-{10 if CONTROL else 4}s..now"))
    time.sleep(1)
all("web-2" in why["waiting_for"] for why in answers) or void("the host is not late")
calm = [why for why in answers if why["state"] == "calm"]
log([(why["state"], why["verdict"], why["doubts"], why["note"]) for why in (calm or answers)[:1]])
verdict(not calm, "no `calm` while a host is 20 s late", f"{len(calm)} of {len(answers)}")
