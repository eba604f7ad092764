# `repairing` stayed true for a minute with nothing to repair

**Found by** the outside checks of the core and of clients' records: 2 of 10 quick restarts.

**Cause.** The repairer rested for 60 s after a survey that proved nothing, since a node had not yet verified its disk.

**A first fix that fell short.** With that mended, 1 of 14 restarts still took 61 s. The summary of the disks' conditions changed when a call was missed, which withdrew the proof,
and changed back before the repairer looked again, so it saw no reason for a survey.

**Fix.** It rests only on a survey that proved everything whole, and surveys again whenever that proof is withdrawn. It cost nothing.

**Test.** `Repairing.EndsSoonAfterADoubtThatPasses`.
