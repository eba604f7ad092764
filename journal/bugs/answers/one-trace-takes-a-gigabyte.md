# One trace took a gigabyte

**Found by** the outside check of overload, as a lead. The trace of a request of 16,001 hops was 65 MB, and put 564 MB into the overflow file at `--memory 512M`. Three at once put 2.3 GB there, and none was refused.

**Cause.** The request's line was parsed into a tree, the trace was built as a second tree and copied, and only then written. A saved page did the same with each of its requests. The server asked whether an answer fitted only once it was made.

**Fix.** `show` reserves its memory in an `AnswerRoom` before it writes, by the request's rows. The reservation goes with the page, so it covers the trace and the saved page, until the reader has them. The trace keeps rows as text and is sent a megabyte at a time. The saved page does not parse requests.

For a request of 501 hops, all three answers have the same bytes as before. Three traces at once raised the peak by 6 MB, against 34. The request of 16,001 hops was not made again.

**Cost.** Huge requests that are asked for together can get 503, and a saved page leaves out those that do not fit beside its first. One that is larger than the whole room is still answered, alone.

**Tests.** `Joined.ALargeRequestIsNotShownWhileAnotherHasTheMemory` and `PerfettoTraceTest.ALargeOneComesInPartsAndKeepsItsRoomMeanwhile`.
