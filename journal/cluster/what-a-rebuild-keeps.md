# What a rebuild keeps

**Problem.** [A rebuild](history-outlives-etcd.md) put back only the state and the seal. The other keys were thought harmless to lose, and three were not. Without a closed stream's mark, a spool's retry counted twice. Without its place, an exporter skipped spans. Without its record, a banned key of 0.5.0 got a new id.

| Option | Verdict |
|---|---|
| Refuse old batches from spools too, as from replays | It turns the double into a loss: most such batches were never counted |
| Keep closed streams in the state for a day | Each change copies the state, and a spool or a disk image can be older than any limit. It does nothing for the other keys |
| Each member reads those keys now and then | The copy lags, so a stream that closed in between is lost. And it does not go with any version of the state |
| Write them only with a change of the state, which lists them (chosen) | Each member has a copy that goes with its state, in the file that it already syncs. Marks were written with changes before, so they cost no new write |

These keys are the **registry**. A node that starts would have to read up to 80,000 of them, and all nodes start at once in an upgrade. So the state has a digest of the registry, and a node whose copy matches reads none.

## What is not simply copied

- **An exporter's place** moves every second, which is too often for the state. Any earlier place is safe, since spans may be sent twice. So a second key follows it once a minute.
- **A revocation and a new exporter's place** must not be lost even in the first moment, when only one node has read them. They write the seal anew, as a change of holders does, and succeed once most members have it. Enrolments do not: a fleet enrols at once, and a lost record only means that its name is not known until the next renewal.
- **Incidents** had copies of their own already.
- **The join's notes on hosts' looks** only tell previews whose calls they may lack. A preview doubts more without them, and the next join writes them again.

## Cost

A mark takes about 100 bytes and an enrolment 400, in each stitcher's history, which with its draft can be six times its keys. So their numbers now follow `--disk`: the full 65,536 marks need 512 MiB, and 8 MiB has 1,024. Enrolments had no bound, and now have a quarter of that. Enrolments that arrive together share one change of the state, and a renewal writes nothing unless its record is a day old.

`revoke` now fails while most stitchers are down, though the ban is in force.

**Tests.** `Rebuild.PutsBackEveryKeyAndEveryFieldOfTheState` compares all keys, and the state by reflection, so a new field is checked with no change to it. `test_every_key_in_etcd_has_a_fate` fails if the code has a key that the format's table lacks.
