# A replay without `--shift` that was resumed after 10 s lost a quarter of its requests

**Found by** the outside check of upgrades (`resumed_replay_loses_requests`).

**How it showed.** Of 1,443 requests, 929 were `complete`, and 3,435 events were `late`. No other host was there.

**Cause.** There were two. A stopped replay was retired after 10 s though it kept nobody waiting, so the seal passed its next events. And only a replay with `--shift` repeated its definitions for the new slicer.

**Fix.** A stopped replay that keeps its times is retired only when another stream waits for it. Every resumed replay repeats its definitions, and says so if the cluster had stopped waiting.

**Cost.** The last second or so of such a replay stays provisional until it goes on, another host comes, or it is retired. Beside other hosts, events for windows that became final meanwhile are still `late`, as a retired host's are.

**Tests.** `test_a_replay_that_keeps_its_times_goes_on_with_whole_requests`, `test_an_interrupted_replay_holds_up_no_other_hosts_window` and `Roster.AReplayThatHasLeftIsNotRetiredWhileItKeepsNobodyWaiting`. The second, and two older tests of `Roster`, wanted a lone replay's half-sent windows to become final, which is what lost the requests. They now have other hosts that wait for it.
