# A host that was given up and came back had its hops counted as background

**Cause.** Its new tenure has a new slicer, which knows no socket until that is [defined again](../join/return-hides-requests.md): in about a second by a collector, and up to 10 s by a replay or a collector before 0.3.0.

| Option | Verdict |
|---|---|
| The new slicer inherits the old one's definitions | The old tenure may have left the roster, or lost its copies. Records would no longer follow from the tenure's own log |
| The shipper puts them into its first batch | A batch must always be the same bytes |
| The stitcher slices nothing until the later batches are in its log | A stream with too much unsliced gets no credit, so they might never come |
| **The slicer holds its first batches, up to 4 MiB, and first reads the definitions in all of them** | Chosen. It stays a function of the log, so checkpoints and `deep-audit` need little |

The tenure records how far to read: to just after `defined_by`, and up to 10 s further if those batches exist already.
Checkpoints contain the held batches, and with seed 5327 they filled a disk of 512 KB for good. So it holds a window for each 32 MiB of `--disk` at most.

A connection that was open at the cut and fell out of use was still never defined again. A collector that is asked for its definitions now also sends those of the connections of its last 3 s, up to 4,000.

**What is left.** A replay that keeps running cannot do that, since its batches are made already. The windows up to `defined_by` name the host in `sealed_without`.

**The 4% that were short.** One host's requests lacked about 4 events each, for all 30 s after its return. We sliced its stream whole and from the cut, and compared hop by hop. It has 768 workers that take turns, so each request woke one that had slept since before the cut.
The new slicer does not know what for, so the wake-up is no hand-off: its events are `background`, and a few microseconds are `unknown`. Nothing is lost, and the same happens whenever tracing starts.
Taking such a wake-up for a hand-off would also take a lock's release for one, so that was not built. The test now compares each request with an unbroken run's: its id, latency, origin and hops always, and its events by count and checksum unless it is some thread's first.

**Test.** `LateHosts.OneThatIsGivenUpAndReturnsBeforeTheSealLosesOnlyTheRequestsAtTheCut`, `Foresight.*` and `BatcherTest.AReaderThatBeginsLate..`.
