# Two threads that wake each other are no convoy

A check of the upgrade from 0.3.0 found that 853 of 1,126 later requests differed from `--input`: the same waits were `lock` in one and `wait` in the other. We first suspected the reader of old checkpoints.

Both were wrong in part. A worker that had slept on a real lock, and then woke its helper, passed for a link of a convoy, and that marks both futexes as a lock for good. So the kind depended on history, which a carry drops.
A wake that goes back to the thread that woke the waker now counts for nothing. After that no kind differs, and the suite's 12 incidents with monitors and mutexes get the same answers as before.

90 to 99 of those requests still differ, in whether one link is `proven` or `inferred`. That too is learnt from history.
