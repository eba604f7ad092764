# After summer time ended, a time of day picked the wrong day

**Found by** the outside check of the connectors.

**How it showed.** At 12:49, `13:44..13:54` listed today's requests of 12:49.

**Cause.** The command sent yesterday's offset with no date, and the stitcher picked the day by steps of 24 hours.

**Fix.** Within a day of a change, the date is sent too.

**Cost.** None.

**Tests.** `TypedRange.ATimeWithNoZoneIsTheTypists`.
