# The simulation asserts progress

**Problem.** Its faults lasted as long as its streams, so it only saw whether all became final after the last host had closed. And in seeds with a short silence limit it compared no window with a clean run's while it ran, and looked for no invented request.

**Now.**

- In every seed whose disk is not tight, once faults have ended, what every host has sent must be final 25 s later, plus the silence limit if a collector died.
- Those two checks are skipped only from the first window in which a stream really broke off. From there, the sum of requests must still not pass a clean run's.
- `--lasting` keeps streams running for 55 s after the faults, with late and stopped hosts, tight memory, and slow or nearly full disks. The old seeds are unchanged.

**What it found.** On a `--disk` of 512 KB the seal can stand for longer than that: in seeds 98 and 10994, residues and checkpoints find no room. That is not mended, so those seeds are held only to the earlier limit of 120 s.

With under 128 MB free a stream gets one batch for each checkpoint. If a disk is slow too, that is 0.7 times real time, and so it is with tight memory on a slow disk. Hosts spool and are shown as `slowed`, but do not catch up while both last. That is not mended. So with a slow disk, and while `status` says that hosts are slowed, the check only demands that the seal keeps moving.

Of 100 further seeds of `--lasting`, 28, 34 and 94 fail, and are open. All have tight memory and a nearly full disk. In the last two, one step stays under way for over 20 s. A guess is that it has lost a call, and waits out a deadline that tight memory makes eight times as long.
