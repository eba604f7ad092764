# The time between two recordings of one host

Counts over that time are short, with no note. [The patch](unwatched-between-recordings.patch) told it as unwatched under `--input`, and was taken out again.

A cluster notes unwatched time only between collectors, and not between replays. So `audit` of a cluster no longer equalled `audit --input` of the same recordings, and three tests of etcd's loss failed on that. Both must follow one rule, with the same bounds: see `NoteUnwatched` in `absences.cc`.
