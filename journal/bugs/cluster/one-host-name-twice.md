# Two collectors with one host name ended each other's streams

A lead from the outside check of clients' records. Both were killed, and the first successor ended the other's stream: 9,177 spooled events were `late`, and two deaths counted as three.

**Cause.** Any later collector of that name passed for the successor.

**Fix.** Tenures that have run side by side under one name are marked, and are replaced only by a collector of the same scope. Requiring that always would have missed a pod, whose scope is new each time.

**Cost.** Such a tenure waits for the silence limit if its successor has another scope.

**Test.** `Collectors.OfTwoWithOneNameEachIsReplacedOnlyByItsOwnSuccessor`.
