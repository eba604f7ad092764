# A time of day took today's offset, and a POSIX `TZ` was taken for UTC

**Found by** the outside check of the readers.

**How it showed.** `--range 12:00..12:01` on a July recording, asked in January in Berlin, listed 0 of 304 requests. So did `TZ=JST-9`.

**Cause.** The command chose the offset before it knew the results' day. Abseil reads only named zones, and falls back to UTC.

**Fix.** For a time of day the command first asks where the results end. Offsets come from the C library.

**Cost.** One more question for such a range.

**Test.** `TypedRange.ATimeWithNoZoneIsTheTypists`.
