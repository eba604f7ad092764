# One table of all calls

**Problem.** Summaries knew a call only through its callee's hop, and its time only on the critical path. A refused call has no hop. So a dead or failing dependency,
the commonest outage, was blamed on its caller, and a slow statement was only "CPU on the database".

Each figure is from one recording, judged again by each build.

## What to count

| Option | Result |
|---|---|
| A hop for each failed call | Not built. It would have no host and no events, and the ledger, graphs and exports would each need a case for it |
| The operation as a field of each owner of time | Not built. Light rows forget their details one by one, so a thread with 30% of a band and ten statements would lose its name, which it keeps today |
| A table by caller, callee or address, operation and outcome | Chosen. It is bounded by hashes, so every partition drops the same keys |

Adding and encoding the table is about 0.7% of the samples of `perf record stitch-lab join`, which also slices, on nine minutes of 13 services.

A refused call has only an address. Summaries therefore also keep who answered at each address, and when last.

## What each change gave

| Case | Before | Change | After |
|---|---|---|---|
| `dead_callee_is_not_named` | The errors begin in the caller | The table, with failures handed down to callees | The database has 27% |
| | | A refused attempt is a call | 71%. The rest were writes to a dead connection, which then made no call |
| An untraced peer gives 503 to 30% of calls | The errors begin in the caller | The status as the caller saw it | The peer and its status |
| `calls_made_in_a_row` | 99% is the callee | The time for which calls overlap | 92% is the caller |
| `queue_behind_time_outs` | 60% is the caller, sleeping in `poll` | A sleep that ends with its call unanswered leads to that peer | 100% is the callee |
| HAProxy waits a second after each refusal | 81% is "waiting to be resumed" | The back-off goes to the refused call | 53% is the refusing server |
| | | It needs no link to that attempt | 93% |

The last row matters because a refused attempt has no bytes, so nothing ties it to a request. It is enough that one was made, as the request was put aside, to the server that the request then called.

## Operations

Ranking operations by their calls' whole time names the victim: behind one slow command of a single-threaded server, the quick ones gain far more time in all.
So each row also has the callee's own time by kind, and the operation is the one that gained in the cause's kind. Only heavy steps are added, which the summary has listed already.
The sample of one request in eight, which times hops off the path, would miss a command that comes four times in a range.

## Wrong turns

- Every unanswered call counted as failed. Behind a full pool, calls are often linked to a request that replies before they end. Two answers then said that 11% and 39% of calls fail, where none did. Now such a call has failed only if its caller has.
- "In a row" first meant that under 5% of the calls' time overlaps. A build that linked half of those requests wrongly blamed the callee again, with 86%. And one very slow call among eight parallel ones passes that test too. Now the overlap of each call must halve.
- An operation's gain was first measured for each call. Logins that only became 20 times as common then gained nothing, and a bystander led. It is now measured against all calls to that tier.
- A cause between tiers has `external` for its route, so looking up its caller's calls found nothing. It now keeps the calling tier.
