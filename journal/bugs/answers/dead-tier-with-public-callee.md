# A dead entry tier was calm if its callee had clients of its own

Found by the outside check of the alerts. `shop` was killed, and `api`, which it called, went on serving 25 untraced requests a second. `why` said calm, and no alert came.

**Cause.** Traffic that enters at the callees passed for the silent tier's own, now untraced. What they had before was not subtracted.

**Fix.** Only their gain counts, and only beyond chance. That was first judged over the last 2 s alone, and an outside check found a tier that was merely no longer traced flapping to `stopped`. Now 10 s or a minute may show it too. The same check found the earlier rate too high once that time had partly left the look-back.

**Cost.** A small tier that stops being traced beside a very busy callee is now `stopped`, which the sentence allows for.

**Test.** `Why.TellsOfADeadTierWhoseCalleeHasClientsOfItsOwn`, `Why.TakesNoTierThatIsNoLongerTracedBesideSuchACalleeForDead`.
