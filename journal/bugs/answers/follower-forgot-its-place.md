# A restarted `otlp --follow` lost what it had not sent

**Found by** the outside check of the readers.

**How it showed.** The receiver was busy for 8 s and the exporter was restarted. 337 of 771 requests arrived, and both runs exited with 0.

**Cause.** The next window to send was only in memory, and a new follower began at the newest final one.

**Fix.** `ResumePoint` keeps that window in a file, named by a hash of the cluster, the receiver and the filters. A follower begins at the earlier of its place and where it would have begun. What has expired meanwhile counts as missed.

**Set aside.** Keeping the place in the cluster would survive a pod, but readers may write nothing there.

**What the check of this fix found.** Followers that differed only in a tenant's header shared a place, and one lost 503 of 1,288 traces. Each set of headers now has its own, and a new set begins where any last was, since keys are changed.

**Cost.** One small file is replaced each second. A container with no volume still forgets, and the manual says so. A follower that was off for hours now sends those hours.

**Tests.** `Export.FollowersThatAreStoppedAtRandomSendEveryWindowBetweenThem`, and `readers/otlp_restart_loses_spans`.
