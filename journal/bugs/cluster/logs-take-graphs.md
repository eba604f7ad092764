# An outage of etcd, or a fast replay, deleted graphs to make room for logs

**Found by** listing all that can raise a floor, after the known limits said that logs borrow from graphs. In the simulation, 15 s without etcd cost half of the graphs on a small disk.

**Cause.** Logs asked for room whenever they were large. The wish could not be met while nothing was sealed, and was then met by the first seal, just as the logs began to drain.

**Fix.** Graphs give way only while a live host holds up the seal, since its events would else be late. Otherwise the logs get only room that is free.

**Cost.** In such an outage, hosts begin to spool sooner.

**Test.** `Retention.LogsThatWaitForEtcdTakeNoRoomFromGraphs` in `lab/sim`.
