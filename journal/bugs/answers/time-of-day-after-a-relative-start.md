# `--range -2d..08:00` ended two days ago

**Found by** the outside check of the readers.

**How it showed.** None of 84 requests was listed, with no note.

**Cause.** An end was always put within a day of the start, which is right only for `23:50..00:10` and its like.

**Fix.** That holds only after a date or a time of day. Otherwise the end is the last such time before the newest result, unless that precedes the start.

**Cost.** None.

**Tests.** `TypedRange.SoIsOneThatEndsARelativeRange`.
