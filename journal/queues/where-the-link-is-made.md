# Where a job meets its producer

**Problem.** A graph ended at `LPUSH`. In Superset, analysts waited 44 s for Celery and no answer mentioned it, while the workers' own calls counted as users' requests. A link must hold through a backlog of hours, in bounded memory, and must not change a stored result.

| Option | Cost | Verdict |
|---|---|---|
| The linker keeps open puts in its residue, as it keeps callees | The residue is written to two disks at every step. A million waiting messages at 24 bytes are 24 MB, twice a second | No. A backlog would slow the cluster just when it is asked about |
| The job is a callee in its producer's graph | The producer could not be filed before its jobs had run | No |
| Marks go into each piece's Bloom filter | No new field. But a list of 1,000 jobs reads every index of the backlog, which grows with all requests and not with messages. A put by a script has no request to be found in | No |
| **Each piece lists its postings, and a question filters them by mark where they are stored** | 19 to 25 bytes a posting, four for a job. Nothing without queues | Yes |

These figures are worked out from the formats, and not measured.

`why` and the metrics cannot read hours of postings at each scrape. So heads also keep the least 32 marks of each queue's puts and starts. A sample by least hash is the same on both sides, merges in any order, and rolls up like the rest of a head.

## Puts outside any request

A backfill script is the usual reason for "more are made", and it has no hop. Its puts could have been a new section of the host window, which would need new fields in the push, the share, the task and the parcel. An open hop already travels that whole way and is never a request, so a notice is one.

## The broker's side

A traced broker sees every message too, also those of untraced producers. But managed brokers are the common case, and two sources would have to be reconciled. Only clients are read.
