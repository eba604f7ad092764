# Crowds, steps and names

## The problem

Five rows were left under missed incidents and wrong causes: a late date, a small share, three faults on whole applications, and the made-up stories. New recordings of the applications then added a crash and a rise of 0 ns. Grades are model-labelled. The machine had a load of 2 to 5 for each CPU.

## Real recordings

| Seen as | Cause | Change | Gain, alone |
|---|---|---|---|
| `why` crashed on Solr | A brief rise was held against an earlier level in blocks of 4 s, of which none began within it | No blocks, no dip | Both calms had it. A test crashes without the change |
| A DNS incident was dated 2.5 s late | The rise's foot had two slow requests, and five were needed to keep it | A foot stays if it is thirtyfold and halfway up | From 10 s before the end to 12.5 |
| Its answer had a second rise | For 2 s a quarter of the same waits passed for sleeps | So brief a rise is another's if that leads in it | Gone |
| Gitea's lost index, in the corpus, was told by a worker's queries, or with no start | 1.4% of requests take a second and have the p99. A rise at p90 had to be a fifth of that. And waits for PostgreSQL's own CPUs made the scan pass a stricter test | A culprit that has doubled and costs 50 ms for 10 s counts. A tier's waits do not raise the bar for its own computing | At the front, and dated. It is still told at p50: with 12 requests against 34, no higher percentile is known to have risen |
| The scan came after "waiting for a CPU, taken by postgres" | Those waits went to the code only if each hop computed three times as much. It was 2.4 | It is enough that the tier plainly runs new code | With the last row, the corpus's Gitea and Solr went from vague to fixable |
| Gitea's slow hook, and its password hashing, came after a crowd on the CPUs | The crowd had begun 75 and 179 s before, and waits gave way only after 180 s | A crowd with no neighbour, function or load comes after a cause that goes on, and after failures that begin elsewhere | Both from misleading to fixable, in one recording |
| The hook had 45% and nameless CPU time 48% | One answer had both | The incident's own sleep, disk or peer comes first | Only a test shows it. That recording is gone |
| MediaWiki's bypassed cache began 39 s early, and MLflow's lost standby 3 min | A busier machine and the incident share a series of waits | A wait that is steady for 20 s and then grows fourfold is cut there | Both are dated within 3 s, with the other changes |
| That cache was "9 requests have hung" | Rare endpoints had too few finished requests to show that the backlog moves | For a CPU, any endpoint's will do | With the last row, from vague to fixable |
| "p90 of ... rose 0 ns", of no requests | The application's collector had sent a name for an id that the proxy's only outlines. Summaries share names among tiers, and heads do not | A summary is asked by its own name for that id | 8 alarms of 12 to none |
| 24 `gzip` were "various threads" | A third of the waits were too short to have a holder, and counted against it | The waits with a holder stand for the rest | From vague to fixable |
| An alarm behind the front, 2.5 s into a recording | It passed the bar of 50 ms at p99, and was told at p90 with 14 ms | The bar holds at the percentile that is told | Gone. It replaces a rule of `inquiry.cc` |
| An incident began anew when its guilty host fell behind | Its time turned from a lock into `unknown` | Such time keeps the start of the cause that it takes over from | From 45 s to the true 14 s, on 24 simulated hosts. The list still has the lock as ended |
| Jobs that wait for Gitea's poll | Mended by the rule for workers that poll, after its row was written | None | No such alarm in 60 answers of a calm in which jobs waited up to 2 s |

### `redis_saves`

Of a rise of 3.19 s, 1.46 s were followed from a pool to Redis. Another 1.17 s were waits in the same pool that led only to a thread which had waited too.

| Change | Share |
|---|--:|
| None | 0.47 |
| [Share those among all that the pool's users did](small-shares.md#not-mended) | 0.48 |
| Give them to the stall, if no fewer were followed to it | 0.82 |
| And let a herd stay apart for its computing only if that fills half a CPU. It had grown 3.7 times, to a quarter of one | Over 0.9 |

## The stories

| Cause | Seeds | Change |
|---|---|---|
| A lesser culprit's failures needed 15% of the greater's | 670324, 683828 | 5% of the requests will do, and they are told where they show best |
| A dead callee has a series for each address, so none was in most failures, or dense enough for a date | 670360, 684497 | Refusals count as enough by themselves, and all failures date them |
| An optional callee failed first, in a total outage | 682685, 685887 | The error at which the hop stopped has it |
| A second hang that had ended looked usual | 681482 | An earlier incident is no precedent |
| Pieces of one rise, or one culprit's rises that end together, were two incidents | 670482, 671511, 683855 | They are joined |
| A harmless or lesser sign dated the incident | 671706, 682289 | It does not |
| A percentile flickered, or refusals hid the cause for a while, and that passed for a rhythm | 670957, 682687 | The time between must be calm |
| What culprits left of a rise was only their edges | 670664 | It must pass the test for noise |
| A shift of the mix moved a culprit's median | 683890, 685446 | It must have risen endpoint by endpoint |
| Retries of a slower callee were more calls | 670794, 680210, 681034 | Failed tries count at their usual time |
| A baseline of 6 s was a little quick | 685011 | The calm after the rise is added to it |

The truth had one fault of its own. A delay behind a cut time limit counted as harm, though the limit was over before the usual work, and no client waited any longer (670734, 683687). It no longer does.

| Build | Seeds, fresh at the time | Broke a rule | Hid an incident | Blamed an unchanged tier |
|---|---|--:|--:|--:|
| Before | 670001 to 672000 | 21 of 2,000 | 3 | 1 |
| Before | 680001 to 682000 | 19 of 2,000 | 4 | 3 |
| First batch | 682001 to 685000 | 23 of 3,000 | 3 | 3 |
| Second | 685001 to 687000 | 19 of 2,000 | 2 | 4 |
| Last | 1700001 to 1702000 | 19 of 2,000 | 1 | 1 |

**The bar is missed, and the gain is within the noise of these counts.** Seed by seed it shows: of 42 seeds that the two batches broke, a later build had mended 12, and 2 of the other 30 had passed before. Of the last count's first 15, the build before broke 14 too.

The change of the truth removed those two faults in the 8,500 seeds that were read. The last count was not repeated with the old truth. It came before [the new rules for hangs](the-front-of-a-queue.md), and before the date for a late host.

## Wrong guesses

- **The DNS foot was lost because its calm was short.** It had 23 blocks. One slow request in fifteen is simply weak evidence by count, and only its height tells.
- **Thirtyfold is enough to keep a foot.** A culprit that is usually off the critical path is thirtyfold whenever it is on it, and a hang then lasted 49 s too long (683080).
- **Callees' slower work can be told from more calls hop by hop.** Hops that are off the critical path dilute it. It mended none of three.
- **Two requests of different ages date a hang** (671255). They did not.

## What is left

The stories' faults have a long tail. Each class has one to four seeds in 5,000, and most are not chance.

| Class | Seeds |
|---|---|
| A fault begins or ends while another keeps requests from reaching it, and gets that date | 670813, 684068, 685290, 686414 |
| It harms under one request a second, and pauses by chance | 671404, 683546 |
| A cut time limit on one host, beside a slow callee | 620228, 680714 |
| A slow tier beside a hang that has ended | 686835 |
| Two faults fail the same requests | 670386, 683963, 686096 |

**Size is missed, and `inquiry.cc` still sifts the list.** Each of its rules needs the explanation: whether a rise is a crowd, a repeat or an echo is known only from its causes. Moving them into `detect` would move the call of the explanation with them, and remove nothing. These changes added about 250 lines.
