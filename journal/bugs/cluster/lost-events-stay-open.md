# After two disks were lost, `audit` counted too few lost events

**Found by** the outside check of the operator's tools.

**How it showed.** It said "up to 1,792" while 2,679 events were in no result.

**Cause.** Once caught up, the count was capped at the events that had not arrived in any final window. Those that had arrived, and were still unsettled in the lost slicer, were left out.

**Fix.** If any copies were lost, the count at the end is all that is acknowledged and not settled.

**Test.** `Audit.CountsAsLostWithTheDisksAllThatIsInNoResult`.
