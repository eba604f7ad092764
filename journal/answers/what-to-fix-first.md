# What to fix comes first

## The problem

[The last grading](whole-applications.md) left 7 of 13 first answers fixable, one misleading, and up to 33 alarms in 60 answers of a calm. We recorded the four applications four more times, and asked each recording again after every change. Grades are model-labelled. The first two runs got 9 and 7 fixable before any change, and now get 12 and 13. The last two were recorded as the work went on, and each showed new faults. So no run is unseen.

## Wrong and vague answers

| Seen as | Cause | Fix | Gain, alone |
|---|---|---|---|
| A CPU wait at the front led, and two queries that hung for 35 s were in a note | Whatever is behind the front ranked below any rise at it | A rise under 50 ms goes below a hang. So does a wait that is old or over | The queue's backlog, from misleading to fixable |
| The backup's lock lost `MDL_wait`, or had hung "for 7 s" of 30 | Once the workers were full, more requests hung. That counted as a second hang, whose baseline lay inside the first | A later hang of one cause is dropped, and its waits were not usual meanwhile | From vague to fixable, and 25.5 s |
| No holder for that lock | Nothing has woken a thread that still hangs | The one session whose last `lock` has no `unlock` or `commit` is named, with "perhaps" | The dump's address in all four runs |
| The lost index had no statement | Four statements scan that table, and the greatest had 67% where we wanted 80% | A few that are alike count together, if they are few of the calls | From vague to fixable in all four |
| It led with a wait for a CPU | Parallel workers have "just started", which kept that wait from its own computing | That reason no longer does | The scan leads |
| The expired cache was a wait for a CPU | A miss costs the caller's CPU too, and only the calls' own time was counted | More fills of Redis or memcached mark misses, and those get the caller's time | 0 and 45% became 68 and 80% |
| `solr making 0.17 calls to solr, was 0.026` had 100% | A slow request with guessed links collects others' calls | A rare call is not counted where nearly all requests are doubtful | Two answers from vague to fixable |
| The commit was put in `JsonLoader.<init>` | We walked out from the single heaviest stack, and deep stacks are never sampled twice | Take the innermost caller that stands out among all stacks | From vague to fixable |
| The slow hook was silent | Any culprit at the entry tier hid a rise without one, however slight it was | It must be twofold, or a quarter of that rise | From silent to fixable in one run |
| A store was "down" for six minutes | Its worker's collector began late, and its requests became calls of jobs | Jobs' calls count as going on | 46 alarms to 12 |
| `edge making 0.85 calls to varnish, was 0` | Varnish's collector began late | Calls that had no hop before count too | Gone |
| `gitea was started anew` | A job was put in a child process | A job marks no start | Gone |

A question about one host or tier now reads the sites too. We could not make it date a rise by a late collector even without that. The attempt did show false further calls, where a callee was untraced for a part of the baseline.

## Alarms in a calm

We held each alarm against the clients' log, over its own range and baseline. The figures were nearly always true. What was wrong was to call them incidents, and what then followed.

| Sort | Fix |
|---|---|
| 1.3 to 1.9 times, mostly waits for a CPU behind the tier's own threads | Only a note, unless a neighbour, a function or more load brought it about |
| The first 2 to 12 s were the baseline for ten minutes. They had none of Gitea's rare edits, so p99 "rose" sixfold, and that led when the index was dropped | CPU time and waits that have outlasted so short a baseline threefold must be twofold where it has enough requests |
| A worker's `begin` rose by 0.8 ms. It was found at p99 of 100 requests, and told at p90 | Only a note |

On the second run, alarms fell from 36, 17, 14 and 21 of 60 to 11, 11, 14 and 13. All but three of those are about one minute in which the whole VM stalled, and clients' p99 went up to 18 s. The three came before waits for Python's lock counted as part of the crowd, and were not asked again.

The cost is that a true slowdown under twofold, on a crowded machine and in no function that stands out, is now only in a note.

## Tried and dropped

| Option | Why not |
|---|---|
| The short baseline's rule for every culprit | A disk that went from 30 to 60 ms was lost. Only CPUs drift |
| Judge that rule over the whole range | One true stall in ten minutes kept the drift alive. It takes the last minute |
| Suspect any open transaction of holding a lock | A waiter's own `begin` looks the same, and summaries cannot tell which connections wait |
| Merge endpoints that differ only in words which stay on the host | `/kestrel` and `/falcon` would be one. The id stays, beside an outline |
| Words from the program's code in that outline | They are found later, and differ between hosts, so one id would have several texts |
| For Solr's unexplained time: go by the wake for every unframed call | 22, 29, 13 and 19% stayed just so |
| Or follow a long wait though the hop's steps are used up | The same four figures |

Solr's unknown time is in calls between its JVMs that have no hop, or only a short one.

## FastCGI and memcached

A FastCGI request ends with its parameters or its body, since PHP reads the empty record after those only once it has replied. A reply's last record has 16 bytes, just as the tail that the kernel copies anyway, so no other record need be seen. Memcached's quiet lookups join the command that closes them. The suite's three scenarios with PHP or memcached had 4,782 of 4,782 graphs exact.

Memcached's traffic is now copied for good, where an unknown protocol's soon was not. We have not measured that cost.

## Not closed

- The slow hook misleads in two runs of four. In one, five requests doubled while the machine tripled others' time.
- If a machine stays busier after one incident, the next can get the start of that one.
- Gitea polls its queues with a back-off, and two or three jobs that wait a second raise an alarm.
- The answers' code grew by about 300 lines, where it was to shrink by 2,500. We found no large part that is said twice.
