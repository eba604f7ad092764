# Which wrong graphs still had no doubt

## Method

Thirteen of the hardest scenarios were recorded with three seeds, on 32 cores at a load of 100 to 160. Two runs failed to record. In the other 37, 79,520 callers' hops were exact, and 237 were wrong with no doubt. The corpus had 11 such hops. Every rule was replayed on both.

| Scenarios | Hops with no doubt | Wrong | Kind |
|---|--:|--:|---|
| Java's gRPC | 14,526 | 0 | Only 24 to 36% of graphs were exact, but all others were marked |
| Five plans on asyncio | 9,357 | 0 | |
| `lock_behind_a_clients_loop` | 6,215 | 183 | Swaps in a backlog of hundreds. 170 are in one run |
| `node_timer_in_place_of_a_call` | 4,963 | 20 | A request that makes no call has the next one's |
| `node_to_jetty` | 15,760 | 17 | 10 swaps between threads, and 7 with no call |
| `python_fan_out` | 2,429 | 10 | 8 swaps in a pool, and 2 calls after the reply |
| The rest | 5,880 | 7 | |

The suite missed two cases, which new scripts then showed at once.

| Script | Wrong with no doubt | After |
|---|--:|--:|
| `graphs/batches_of_a_producer`: Kafka from threads and from asyncio, and batches by a task and a goroutine | 372 of 1,600 | 0 |
| `graphs/tasks_left_at_a_steady_pace` | 7 of 450 | 0 |

The rules were chosen on those recordings. A new run of each had 50 and 1. The 50 were all on threads, in a process that was taken to move its requests, where no wake counts as a helper's. The old rules miss those too. The 1 was its process's fourth request.

## What each rule gained alone

| Rule | Fewer wrong | Right hops doubted, and in the corpus | |
|---|---|---|---|
| A request with no call was in hand from the start to the answer of an unproven one, and its like have calls | The 372, and 7 | 0 and 0 | Kept, in place of the rule for pools |
| The same, if it only slept while one began | 336, and 42 | 324 and 230 | No. A request that joins a batch at the last moment never sleeps |
| The same, if the answer came in its last sleep, whatever timers are due | 315, and 42 | 127 and 89 | No |
| On a loop whose calls the collector names, an unnamed one begins when a timer is due | The 7 | 1 and 0 | Kept |
| The same, for any unnamed call with no tie | The 7 | 23 and 21 | No |
| Ownerless calls that come once for each reply show no beat of their own | None | 0 and 0 | Kept, for its unit test |
| In a process's first requests, one with no call needs no like that had more | 1, and 1 in the corpus | 0 and 0 | Kept |
| 24 of the last 32 hops were objected to, all while this one was in hand | 139, of which 118 in that one run | 402 and 6 | No: the corpus would score worse |
| The same, only for calls with no hint ([the patch](unmarked-and-wrong.patch)) | 5 | 315 and 12 | No |
| Any guess beside a doubted request (worked out, not built) | 231 | 16,589 and 2,549 | No |

So 229 of the 237 were left. A fresh run of the batches then had 50 more, in a threaded server whose requests seemed to move between threads. The first rule now covers such a process too, which took those 50 to 0 and the 229 to 194. The corpus has that run.

Those in a backlog have a sign, which is the crowd's doubts. It is right about once in four, and outside the worst run once in twenty.

A task that only some requests leave, at a steady pace, still passes for a poller. A task's age would tell them apart, and the collector does not read it.

## A pause behind HTTP/2

The first recording of that bug now gave the collection 97% of the rise, where it had 37%. But one of three runs of a new scenario gave 53% to the database. After the pause, Jetty's workers woke each other, and the chain of wakes led to one that had just had its query's answer. Where requests move between threads, any input ended the chain and took all the earlier time. A thread that blocks on its call's socket has not moved, so the chain now goes on from the call's start. That run has 100%.

Of the other two runs, one was right, and one found no rise against a noisy baseline.
