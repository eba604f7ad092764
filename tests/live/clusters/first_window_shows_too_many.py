"""In this seed, a new cluster's first window shows 15 provisional requests, of 4 that were made."""

from tests.live.support.script import LAB, run, verdict

done = run(LAB, "simulate", "--seed=7106631")
verdict(done.returncode == 0, done.stdout.splitlines()[-1])
