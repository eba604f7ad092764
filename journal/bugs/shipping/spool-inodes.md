# A long outage could use up a disk's inodes

A lead from the outside check of the collector: an idle host wrote a file a second, up to 131,072 in a default spool.

**Cause.** Each write made a file, and only bytes were counted.

**Fix.** Past 32 files, a write also takes in the newest file if that is under 128 KiB. A default spool then has about 4,000 files at most. An idle host rewrites 64 KiB a second on average during an outage. Appending was cheaper, but a file would no longer be written once.

**Cost.** That rewriting.

**Test.** `Losses.ALongOutageTakesFewFiles`.
