# A short cut-off gave wrong final results that looked whole

It was a listed limit, which the outside check of clients' records reproduced: 160,593 late events, in windows with no mark.

**Cause.** The default limit had fallen from 15 minutes to 90 s, to fit the disk of a busy cluster. Every cluster paid for that, and nothing recorded who was absent from a window.

**Fix.** The default is 15 minutes again. From 90 s on, a host is given up as soon as full logs hold back others. We kept that floor because logs also fill under overload, when a short cut is not the cause. The seal's catalog lists the absences, so they become final in the same write as their windows. A mark in each window's stored head would have been a new format, and a reason to join again.

The cost: after a death, final results and exports lag 15 minutes unless the host is retired, and each absence adds about 40 bytes to every seal.

**Test.** `Silence.ByDefaultAHostIsWaitedForUntilItIsRetired`, `Silence.AHostIsGivenUpSoonerIfWaitingHoldsBackTheOthers` and `LateHosts.WindowsThatAreSealedWithoutAHostSaySoForGood`.
