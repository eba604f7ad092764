# A cgroup that was made anew was unseen at first

**Found by** the outside check of the collector: under 18,000 of 40,000 calls were recorded, and none counted as lost.

**Cause.** User space looked for the successor once a poll.

**Fix.** The kernel side remembers the path when the cgroup is removed, and takes the new id at `cgroup_mkdir`, before a task can enter. The poll remains for a v1 cgroup that is renamed into place. It cost nothing.

**Test.** `test_a_cgroup_that_is_made_anew_is_traced_from_its_first_call`.
