# A window was listed as final without the hosts that it lacked

**Found by** an outside check of clients' records, in a few of some hundred windows while a stitcher stalled.

**Cause.** `windows` took `sealed_without` from the extent that it read first, and `final` from the survey that it read next, which can have a later seal.

**Fix.** A window is listed as final only if the extent says so too. That is read anew for each question, so nothing is taken back that was final before it.

**Not covered.** In the same race a list of requests can lack its note about absent hosts. Its requests are right.

**Cost.** None.

**Test.** `Windows.AreNotFinalByALaterSealThanThatWhichNamesTheAbsentHosts`.
