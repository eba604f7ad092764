# A small rise led a hang, a small change led a mix, and a period had two p99s

**Found by** the list of known bugs, and a run of `quick_traffic_falls` on a cluster.

**How it showed.** On a busy machine, a rise of a few milliseconds came before eight hung requests. An endpoint that went from 1 to 1.5 a second by chance was named, and not one that fell from 500 to 60. One open request set the p99 of a calm range, but not of the same time as a baseline.

**Cause.** Ranks go by the number of requests that were harmed. Any growth by half was told first. Open requests always counted in a range.

**Fix.** A rise of under 50 ms ranks below a hang that it meets. The greater change of rate is told. Open requests count in the percentile only in the state `hang`.

**Cost.** None.

**Tests.** `Overlaps.AFewHungRequestsComeBeforeASmallRise`, `Mix.EvenIfTheSlowOneGrewALittle`, `Stalls.ThatAreNoIncidentLeaveAPeriodOnePercentile`.
