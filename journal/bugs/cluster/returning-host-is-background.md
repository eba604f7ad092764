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

**What is left.** A connection that was open at the cut and closes before it is defined again is never known. The windows up to `defined_by` still name the host in `sealed_without`.

**Test.** `LateHosts.OneThatIsGivenUpAndReturnsBeforeTheSealLosesOnlyTheRequestsAtTheCut`.
