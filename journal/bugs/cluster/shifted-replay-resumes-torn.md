# A shifted replay resumes with torn requests

**Found by** the check of the operator's tools on real processes.

**How it showed.** After stops of 14 s, 22 of 1,783 requests lacked hops, and 47 callees were `internal` requests.

**Cause.** `Intake::WatchSilence` retired a shifted tenure that had left for 10 s, though it kept nobody waiting. The rest was then moved to another time, with a new slicer.

**Fix.** Every stopped replay is retired only when another stream waits for it.

**Cost.** On a cluster with no other host, the last second of a stopped `replay --shift` stays provisional until it goes on or is retired, and it goes on at its earlier times. Beside other hosts it is still retired after 10 s, is listed as `missing`, and has a seam.

**Tests.** `Roster.AShiftedReplayThatHasLeftIsNotRetiredWhileItKeepsNobodyWaiting` and `tests/live/clusters/shifted_replay_resumes_torn.py`. Two tests in `tests/test_replay.py` wanted a lone shifted replay to be retired, which is what tore the requests. They now have other hosts that wait for it, and assert the same.
