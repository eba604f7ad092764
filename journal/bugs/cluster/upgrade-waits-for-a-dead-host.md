# An upgrade stored nothing while any host was passed over, and then unbalanced the audit

**Found by** reading the hand-over for what it would do to batches that are set aside, and then in the simulator.

**How it showed.** With one host silent for longer than `--wait-for-hosts`, a new release stored no window until that host returned. The log said "a stream is not sliced as far as the seal yet". If the host returned, even just before the upgrade, the audit was off by some tens of events for good. 0.6.0 brought gaps, so the upgrade from it is the first that could meet this.

**Cause.** The hand-over asks each slicer what it holds at the seal. It took every slicer to have come that far, and every window before the seal to be booked. Neither holds in a gap.

**Fix.** A slicer must have come only as far as the join and its supplements have read it. The windows of its gaps that no supplement has booked yet count like those after the seal.

**Test.** `Upgrade.GoesOnWithoutAHostThatIsPassedOverAndCountsItsEventsOnce` in `lab/sim`.
