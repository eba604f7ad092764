# The simulation asserts progress

**Problem.** Its faults lasted as long as its streams, so it only saw whether all became final after the last host had closed. And in seeds with a short silence limit it compared no window with a clean run's while it ran, and looked for no invented request.

**Now.**

- In every seed, once faults have ended, what every host has offered must be final 25 s later, plus the silence limit if a collector died.
- With a slow disk, or one of 512 KB, the cluster can be slower than its hosts. While `status` says that they are slowed, the seal must move every 25 s, and pass what was acknowledged within 50 s.
- Windows are compared with a clean run's up to the first in which a stream really broke off, and at the end with a clean run of the same tenures. From there, the sum of requests must not pass a clean run's.
- `--lasting` keeps streams running for 55 s after the faults, with late and stopped hosts, tight memory, and slow or nearly full disks. It has replays too, whose slow CPUs end with the faults.

**A check that was wrong.** Four of 1,500 new seeds broke the sum of requests. In each, a host was given up before its first batch, so nothing could show whom it calls. Its callees count as requests, as those of any untraced client do. In such runs the check counts the requests at gateways.

**What it found.** [A small disk](../bugs/cluster/small-disk-stalls-the-seal.md), [a lost call](../bugs/join/lost-call-stops-the-seal.md) and [a drain](../bugs/cluster/drain-in-mid-step-loses-results.md).
