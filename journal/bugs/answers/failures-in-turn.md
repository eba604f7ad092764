# Failures were merged with a rise, or not split, whatever their culprit

**Found by** the outside check of the fixes to answers, and the generator of made-up incidents.

**How it showed.** Culprits in turn were one incident. Failures were told with a rise that only touched them, or that had a small part of their time, as in a crash loop.

**Cause.** Only the first and last failures were compared, and only if no rise led. Any two periods that met were one event.

**Fix.** Failures are sampled up to 12 times before they are merged with anything, and each culprit gets its own time. A rise takes failures in only if they began with it or in its tier, and it has a third of their time.

**Cost.** Up to 12 more summaries in one round, and a few more rounds where a culprit changes. A crash loop with a short rise is two rows. `Why.IsNotFinalWhileFailuresOutlastARise` now expects such a rise among the others, and checks the merged case with a longer one. So does `WhyText.GivesNoEndWhileFailuresGoOn`.

**A wrong step.** At first, a rise that did not take the failures in still came before them, so a busy moment led a total outage in `two_step_callee`. `Overlaps.AnOutageComesBeforeALaterSmallRiseElsewhere` keeps the order.

**Tests.** `Seeds/Stories.AreToldTruly/18`, `Overlaps.EachCulpritHasItsOwnTurnsEvenInARise`.
