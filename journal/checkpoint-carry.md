# A checkpoint is a carry and a rest

**Problem.** A checkpoint was the slicer's structs, field by field. Every release had to read every older layout into its own structs, so no field could be
deleted or moved, and five versions' conditions stood in the structs themselves. The rebuild of the slicer changes nearly all of them.

| Option | Why not, or why |
|---|---|
| Keep one versioned layout | It freezes the rules that we want to delete |
| Drop checkpoints at an upgrade, and slice again from the log | Batches before a checkpoint may have been retired. Open hops and the ledger would be lost, and the audit would not balance |
| Tag all of the state | Every habit and timer becomes a stored format for good, and every checkpoint pays for tags |
| A small tagged carry, and an untagged rest for the same layout (chosen) | A failover within a release stays exact to the byte. An upgrade keeps what the promises need |

The carry has what cannot be learnt again: the stream's place, the ledger, partly written windows, definitions, connections' positions, and open hops with their calls.
Habits of programs are left out on purpose. They come back within seconds, and they are the part that changes most. So the test that habits carry over from version 4 went.
Hops that were open at an upgrade get the doubt `carried`, since their threads' earlier steps are gone.

The rest is guarded by a hash of the release and of its types, and not by a number that someone must remember to raise.

Versions 4 to 8 are read by frozen descriptions of their layouts in `slice/stored/`, which include none of the slicer's structs.
