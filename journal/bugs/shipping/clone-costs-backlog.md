# A cloned spool cost a cut-off original its backlog

Found by an outside check of the records. A host of another name started on a copy of a spool while the original was cut off. 64,899 of the original's events became `late`.
If the original's collector was restarted too, its successor deleted the sound spool and counted it as damaged.

**Cause.** The clone ended the stream after 1.5 s of stillness, so the seal stopped waiting. And only the process that made a stream could open it again.

**Fix.** On the same kernel the clone sees the original's lock, and leaves the stream. From another kernel it gives its host name with the end, and the owner takes that only if the name is the stream's,
or if an heir opened the stream, so that old images hold up nothing. The clone keeps watching until the stream goes on or is given up, and in the second case tells what the spool dropped.
An heir that has batches beyond an `unclean_end` opens the stream again.

**Cost.** A host that is killed, renamed and rebooted holds up the seal until the silence limit. A clone with the original's name cannot be told from a reboot: it still ends the stream,
and the original's backlog is then `late`, but not deleted.

**Tests.** `Losses.TheSealWaitsForAnOriginalThatIsCutOffThoughItsCloneRuns`, `Losses.AnHeirDeliversItsSpoolThoughACloneHasEndedTheStream` and `collectors/clone_costs_backlog`.
