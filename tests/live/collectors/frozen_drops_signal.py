"""A frozen collector gets a signal of its own, and then its whole group gets the same one.

The command must get both. CONTROL=1: the collector is not frozen.
"""

import os
import signal
import sys
import time

from tests.live.support.script import CONTROL, STITCH, kill, out, spawn, until, verdict

COUNTING = """import signal
signal.signal(signal.SIGTERM, lambda *_: print("got", flush=True))
print("ready", flush=True)
while True:
    signal.pause()
"""

command = sys.executable, "-c", COUNTING
job = spawn([STITCH, "record", "--output=a", "--ring-size=256K", "--", *command], "job")
until(lambda: "ready" in out(job), 40, "the command")
if not CONTROL:
    job.send_signal(signal.SIGSTOP)
time.sleep(0.5)
job.terminate()
time.sleep(1)
os.killpg(job.pid, signal.SIGTERM)
time.sleep(0.5)
job.send_signal(signal.SIGCONT)
time.sleep(1)
got = out(job).count("got")
kill(job)
verdict(got == 2, f"the command got {got} of 2 signals")
