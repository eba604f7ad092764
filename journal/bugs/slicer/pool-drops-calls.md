# A plain pool of four threads dropped calls

**Found by** the outside check of whole systems. 19 of 2,344 `complete` graphs had a call too many or too few, and some callees were listed as requests.

**Cause.** The entry to one reply's write was missing, so the next request seemed to be pipelined. For 30 s all the process's calls were then assigned by timing, even those that a worker had made, waited for and replied after.
When the machine stalled, timing pointed elsewhere.

**Fix.** A pool's worker keeps the calls that it makes on connections that take turns. That does not hold for one that replies on streams, where it may write for any thread:
without this exception `python_grpc_streams` fell from 99% to 90%. `lost_events` no longer has a graph that is wrong and `complete`, where it had 15.

**Cost.** None.

**Tests.** `estates/stray_calls`, on its recording.
