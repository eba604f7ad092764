# A gap in a stream invented a hang

Found by an outside check of the records. A gateway's collector stood still until its ring was full. `why` then said, final and with no doubt, that 8 requests had hung for 17 s. The clients had noticed nothing.

**Cause.** The slicer went through a gap as through quiet time. The replies to the open hops were among the lost events, so those hops stayed open, and each window reported them as stuck.
The batch that stands for a full spool's drops has its marker at the beginning, so that gap had no length at all.

**Fix.** `slice/gaps.cc`. A hop or an unread request that meets a gap is no longer awaited, unless it had waited for 100 ms already, and for longer than the gap lasted. A gap of over 500 ms closes the hop
where the gap began. After a shorter one it may still get its reply for 45 s, and otherwise ends with the gap. Open for longer, it would keep its callees in the join until they were `over_limit`. A batch with a marker and no events is a gap from end to end.

Dropping every open hop at every gap was the simpler choice. But a kernel that skips a program now and then leaves gaps of 20 ms, and one of those would have hidden a real hang for good.

**Cost.** A request that really hangs, and meets a gap sooner than that, is not reported as hung. The limit was 500 ms at first, and an outside check of this fix hid a real hang with a gap 0.2 s after it began.
An older request that does end in the gap still seems to hang, until its connection is used again. The events do not tell the two apart. Nor does a later look at the thread, since
a worker that finished in the gap and now waits for work is as quiet as one that hangs. It would take a collector that reports, after each gap, how far each open connection has written. That was not built.

**Tests.** `Gaps.*` in `gaps_test.cc`, and `collectors/full_ring_invents_a_hang`.
