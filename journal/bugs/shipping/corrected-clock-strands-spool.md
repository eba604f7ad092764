# A clock that was put right stranded the spool

Found by the outside check of the collector. A host's clock was 10 minutes fast during an outage, and right when the collector restarted. The old stream was refused as 581 s ahead.

**Cause.** A stream that had never measured the cluster's clock was tied to the present by the wall clock alone.

**Fix.** The note names the monotonic clock, which is exact in the same boot. We first named only the boot, which a time namespace would have fooled. A running collector notes a step of its wall clock. After a reboot, a stream that would end in the future is taken to end at the boot. A slow clock that is put right by the reboot itself leaves no evidence, and those events are `late`.

**Cost.** A field in the spool's note, and a write of it when the clock steps.

**Test.** `Losses.AClockThatIsPutRightStrandsNoSpool`.
