# An outvoted clock set the cluster's time after a restart of all

**Found by** an outside check of clients' records.

**How it showed.** One of three clocks was 4 s slow. All stitchers were restarted, and a sound one came 25 s later. Callees became final, `complete` requests: 269 of 4,379, or 949 of 3,194 if a collector restarted meanwhile.

**Cause.** Of two clocks at a cold start the slower counts. Running collectors fell towards it at 5%, a new one began there, and all jumped back at their own moments when the third came. Hosts that are seconds apart do not join.

**Fix.** A stitcher notes in its identity how far its clock lags, up to a minute, and tells that in its beats. Of just two clocks, the slower gives way if it is still that far behind the other.
And a clock that is behind the seal gives way to one within 5 s that is not, which also serves a quick restart of an earlier release's folder.

**Failed first.** Letting the time rise by 2% and not in a step. It mended the jump, but a collector that had begun at the slow time stayed apart for longer: 2,544 requests against 1,474.
A stitcher also tells its own wall clock once that is within a second of the agreed time, so such a rise would end in a step all the same. It was taken out.

Adding the lag to the clock. A check of that fix stepped all clocks back and restarted them: their lags confirmed each other, the time was briefly 4 s ahead, and a collector kept it.

**What is left.** A step forward of a lone clock or of most, and a clock that fell behind while its stitcher was stopped or lags by over a minute. Both are known issues.
So is one that the rule about the seal brings: of a slow clock and a fast one it takes the fast, which made 20 to 85 of 2,400 callees requests where the slow one made at most 1.

**Cost.** One more field in the identity file, and in each beat.

**Tests.** `WrongClocks.OneThatIsSecondsSlowStaysOutvotedAfterAllHaveStopped`, `ALagThatIsOutOfDateMovesNoTime` and `Agreement.OfTwoThatAreNearIsTheOneThatIsNotBehindTheSeal`.
