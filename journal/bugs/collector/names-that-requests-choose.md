# Session cookies left the host as names of locked files

**Found by** the outside check of the collector. PHP locks `sess_ID` for each request, and `stitch show` printed 10 of 10 cookies. The same check saw Unix sockets' paths
leave with their folders, and recordings made with mode 0644.

**Cause.** Names were taken for the programmer's. Nobody had asked of each string who chooses it.

**Fix.** Files and sockets get a keyed id unless `--name-routes` is given. Threads' names lose what looks like data, and a thread that has read from a socket keeps its earlier
name. [The manual](../../../docs/privacy.md) lists every string. Recordings have mode 0600.

Stored bytes are not rewritten, since sealed results must stay as they are. A vetted file label begins with `/`, which no file's name can, and anything else is shown as `file`.

| Option for threads | Why not |
|---|---|
| Ids for all | "Which thread" is the answer that people come for |
| Ids for threads started by one that has had input | That is every pool that grows on demand |

**Cost.** By default a file lock has no name. Older summaries fold a lock's address away and keep its label, so there a symbol can be told from a file only by how it is written.
A thread that is started for a request and named for it in plain letters is still named.

**Tests.** `test_card_numbers_are_in_no_batch_spool_or_result`, `test_names_that_an_older_collector_sent_are_not_shown`, `Summary.AnOlderOneGivesNoNameThatMayBeAFiles`, `Names.*`.

**The first fix had faults,** which a second check found. An older collector's file name still showed if the lock's holder waited on a socket, as most pages do (`Owner.HasNoUnvettedFileNameWhateverTheHolderDid`).
A pool's worker reads no socket itself, so input now counts for the whole process. Addresses and tokens passed in pieces. A recording made under `sudo` goes to that user (`test_a_recording_belongs_to_the_user_of_sudo`).
