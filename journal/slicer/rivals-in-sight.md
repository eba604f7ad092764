# Rivals that were in sight and got no doubt

## The problem

`likely` means that no rival is in sight, but in 29 of 74 runs over 0.1% of such hops were wrong. The runs are the corpus's scenarios, and up to six seeds of the nine scenarios with most errors, recorded at a load of 30 to 130. They have 195,174 callers' hops, of which 212 were wrong with no doubt.

## What each rule gained alone

The first table is from 53 of those runs, with 158 such hops. The second is from all, after the first table's rules.

| Rule | Fewer wrong | More doubts | |
|---|--:|--:|---|
| On a loop, a reply is under way while another's guessed call begins, whether or not the loop sleeps | 43 | 114 | Kept |
| Where requests move between threads, a margin of 9 bits and not 6 | 35 | 572 | Kept. With 8 it is 24 for 389 |
| The loop's own timer was due, and makes a call of that size to that server | 12 | 1,161 | Kept. All are in `node_timer_in_place_of_a_call`, whose timer fires every 2 ms |
| A request has no call while another has far too many | 5 | 5 | Kept |
| Two requests' unfinished tasks were traded | 5 | 6 | Kept |
| A wake has moved a task from one request to another | 4 | 7 | Kept |
| A miscount marks the helpers' calls of all that are in hand | 2 | 2 | Kept |
| A request that lacks a call marks every guess in its time | 24 | 1,459 | No |
| Any unproven call makes a request's count be checked | 8 | 1,303 | No |
| An ownerless call in a process's first 64 requests | 13 | 214 | Replaced by the first rule below |
| A wider margin for a confused model | 13 | 134 | No: the fixed margin gains more |
| A loop that reads while a reply is under way counts as juggling | -1 | 50 | No |
| The timer's rule, only if the loop slept after the answer | 0 | 0 | A wrong guess: in each error the answer was read just before the reply |

| Rule | Fewer wrong | More doubts | |
|---|--:|--:|---|
| In a process's first 32 requests, one has fewer calls than its like while another's is unproven | 26 | 192 | Kept, but not where requests move |
| Guesses in mid-reply leave it more calls than the mean | 4 | 5 | Kept |
| With helpers, it has fewer calls than is usual while another's is unproven | 4 | 22 | Kept |

## The result

| Scenario | Wrong with no doubt | Hops with no doubt |
|---|--:|--:|
| `plan_node_pauses` | 65 to 9 | 2,891 to 2,714 |
| `node_to_jetty` | 49 to 8 | 42,446 to 41,926 |
| `lock_behind_a_clients_loop` | 28 to 14 | 21,046 to 20,722 |
| `node_timer_in_place_of_a_call` | 27 to 2 | 14,145 to 11,803 |
| `python_fan_out` | 22 to 7 | 8,235 to 8,189 |
| `plan_gevent_times_out` | 14 to 7 | 4,689 to 4,661 |
| All | 212 to 51 | 164,980 to 161,524 |

Ten runs are still over 0.1%. These figures flatter the rules, which were chosen on the same runs. On 21 runs that had not been seen, the first table's rules took 54 to 35. On 24 later ones, all the rules took 86 to 39 of 58,070, and the runs over 0.1% from 12 to 5. Half of those were one kind: more guesses at once than is usual, beside a reply that is under way. A rule for that removed 20 for no needless doubt.

Doubting every pair of a pool's calls that could be swapped, and are within 0.5 ms, would cost a third of `futures_saturated`, which has two errors in five runs.

## A batch

A loop's request with no call was doubted if its pool made or handed back any unnamed call meanwhile. A batch that serves it must have begun after its read, and have come back before its reply. Asking both wins back all 45 right graphs of `tasks_that_await_threads`.
