# Assigning calls together

This was the first planner. [one-linker.md](one-linker.md) has what became of it.

## The problem

With streams told apart, a third of the graphs of `java_grpc_monitor` were still wrong, and 73% of `java_grpc_streams`. The first guess gives
each call to the oldest request that is owed one. One wrong guess shifts every later one, and a reply mends only a pair.

## The design

Each tick, all the calls of a process's requests in hand are dealt again at least cost. The cost of a request is the negated
log-likelihood of its steps, learnt from that process's settled requests. Each round takes a call, or a tail of calls, from every
request and solves one sparse assignment. Costs are integers, so every node gets the same answer.

A convex cost of delay was rejected on paper: it keeps order, but gives a call to a request that has slept for 130 ms rather than to
the one just read. A concave cost reverses every burst. So delay has a histogram, and order is a sign of its own: an output's
rank, less the rank that was due after that input.

## Steps

Exact graphs on the same recordings.

| | `lock_behind_grpc` | `python_grpc_streams` | `java_grpc_monitor` | `lock_behind_jdk_client` |
|---|--:|--:|--:|--:|
| First guesses | 87.2 | 85.7 | 68.3 | 57.2 |
| Delay, order, same thread | 85.6 | 96.9 | 81.2 | 63.5 |
| Chains of wakes; a miss counted against rivals; wider offers in bursts | 98.5 | 95.6 | **0.0** | **1.0** |
| Signs centred on zero; no learning from a request with a stray call inside it; order at half weight | 99.1 | 98.0 | 89.5 | 70.4 |
| A penalty of 8 bits for a stray call, 4 rivals | 99.2 | 98.0 | 89.9 | 67.8 |

The third row is the danger of learning from one's own answers. Untrained signs made any call cost 18 bits more than none, so all
calls went to nobody, and that became the habit. Full weight for order costs 1 to 4 points, and none costs `http2_streams` 9.

Two more rules were tried and dropped. Keeping a dispatcher's wake over a later one gained 2 points on `java_grpc_monitor` and lost 9 on
`lock_behind_jdk_client_futures`. Ignoring a wake that carries a spent input gained nothing.

## Not for every process

Turned on everywhere, it took `node_timers` from 92.3 to 99.9%, but `futures` from 99.6 to 54% and `python_fan_out` from 53 to 36%. Several calls at
once from helpers are better served by the rules that follow wakes. Turned on wherever requests make about one call, it gained 1 to 3 points in four
scenarios and lost up to 3 in others, HAProxy among them. So it runs only with streams, pipelines or a scheduler of the process's own.

## A backlog hides order

An overloaded Uvicorn, taken for a process that moves its requests, fell from 88.5% with first guesses to 51.6%. Its loop reads requests
long before it acts on them, and a rank that counts from the last output cannot see past that. Leaving out the times of wakes, or the interpreter
lock's wakes, gave 53%. So where there are no streams, a call earns a bonus for staying with the request that order dealt it to.

| Bonus | `lock_behind_uvicorn` | `lock_behind_jdk_client` | `lock_behind_jdk_client_futures` | `lock_behind_a_clients_loop` |
|---|--:|--:|--:|--:|
| First guesses alone | 88.5 | 57.2 | 69.8 | 86.5 |
| None | 51.6 | 68.5 | 65.1 | 90.6 |
| 3 bits | 70.2 | 67.0 | 65.4 | 89.6 |
| **8 bits** | 87.4 | 58.8 | 69.4 | 87.5 |

Eight bits give up most of the gain in these processes, but no scenario is then much worse than its first guesses. A rank that lasts through a backlog is untried.

## What is left

`java_grpc_streams` stays at 78%. Its handlers start 1 to 2 ms after the read, with requests 1.25 ms apart, and one write holds
several replies. Most errors fall in its first 2 s, while the JVM compiles; later about 3% are wrong. Timing has no more to give there.

## What each rule earns

Each was turned off in turn on 39 recordings with frames. Changes under 0.15 points are left out.

| Rule | Without it | Kept |
|---|---|---|
| The assignment | `java_grpc_streams` 78 to 27, and the table above; `lock_behind_jdk_client_futures` gains 5 | yes |
| `Swap`, the check from the reply | `pool_hands_back_saturated` 100 to 25, `node_thread_pool` 99.8 to 82 | yes |
| `SettleHelpers` | `python_fan_out` 99.6 to 3.7 | yes |
| `NoteRelay` | `lock_behind_netty_client` 80 to 53, `netty_with_a_pool` 98 to 84 | yes |
| `TradeCalls` | At most 0.7, either way | **deleted** |
| `HintAtRequest`, `AdoptErrand` | At most 0.5, either way | yes: they decide whose time a worker's is, which exact graphs do not grade |
| `CheckOrderOfStarts` | At least twice the wrong links in five of eight hand-back runs, and fewer in one | yes |
| `Likeness`, `DropTimersCall`, `GuessOwner`, `ConfirmEarlierTasks` | Nothing, or `node_timers` gains 0.3 | yes, until they are scored on the whole suite: the set lacked several of their scenarios, and sizes mean nothing in the lab |

`pool_hands_back_saturated` fell to 93 and 96% in two runs: one result was left over, and each later reply took the one before its own. A loop does not sleep
with a result in hand, so newer results now come first. The run at 93% then had 99.85%.

## Clients with threads of their own

The JDK's HTTP client, Netty as a client and an asyncio loop behind threads were 20 to 80% exact, and wrong even when calm. The events held two edges that no rule used.

- A pool checks a connection with an empty read as it lends it and as it takes it back, on the thread that acts for the request. That thread's input now passes to the next call there, and the last answer to that thread.
- A client's loop wakes waiters in the order in which it read their answers. Such a wake moves the call, and a few moves show that the process needs assigning.

| Same recordings | Before | Checks | The loop's order of wakes |
|---|--:|--:|--:|
| `lock_behind_jdk_client` | 60.1 | 94.2 | 94.2 |
| `lock_behind_jdk_client_futures` | 67.1 | 96.2 | 96.2 |
| `lock_behind_netty_client` | 80.3 | 80.3 | 98.3 |
| `lock_behind_a_clients_loop` | 20.0 | 20.0 | 97.8 |

Going forward failed. Giving a loop's calls to the writers of its wake-up pipe, in order, reached 77% for Python, where a task is queued before its byte is written and threads overtake each
other between the two. It took Netty to 50%, since that writes only to a loop that sleeps.

A prior that trusts chains of wakes, 32 rivals in place of 4, and a prior of one call a request moved 25 recordings by at most 1.3 points either way, and were left out. Java's gRPC gained nothing from any of this.
With the machine overloaded, 69 to 92% of its wrong graphs were in its first two seconds, while the JVM compiles. After that 2 to 5% are wrong.

## A loop that loses count

`node_timers` had once fallen to 46%, and did again, to 49%, on a starved machine. In a backlog from its first request the loop never had one candidate to learn its pace from, and each wrong guess shifted the next.
The sign is a reply with no call while an answered call has no request. That now turns the assignment on: 99.2%, and a calm run went from 98.2 to 99.5%. The same sign took `node_timer_in_place_of_a_call` to 74% and
Uvicorn to 67%, so loops with a timer of their own, or with a pool that hands work back, are left out. Asking that the loop be known to delay its calls failed, since a backlog hides that too.

Starved in the same way, `haproxy_busy` was 17% exact (12% with the assignment), `python_fan_out` 25% and `lock_behind_uvicorn` 14 to 80%. Uvicorn's workers handed results back over 100 ms before their replies, and in another order. Nothing was found for these.
