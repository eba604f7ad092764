# First tries on an independent estate

## Why

The first release ranked the true cause first in 192 of 192 of its own scenarios, and in 4 of 16 on an estate that someone else built. A suite that shaped the rules cannot measure them.
So a model that had read neither the rules nor the suite built `lab/firsts`: 15 hosts and 40 incidents after public reports, with each truth and grade fixed in code before `why` was asked. Each incident ran once,
on an idle machine of eight cores.

Both rounds share the estate, and only wording was mended between them. So they are two samples of one product, and not a before and after.

| Round | Commit | Right | Vague | Wrong | Void | CPU incidents with the right function |
|---|---|--:|--:|--:|--:|---|
| 1 | 6ae3246 | 13 | 6 | 0 | 1 | 3 of 5 |
| 2 | fce34c8 | 13 | 4 | 1 | 2 | 3 of 4 |

## What was not right

| Incident | It said | What we think is missing |
|---|---|---|
| `n-plus-one`, **wrong** | The proxy "waiting for 127.0.1.8:9008, with no known cause", though it added "orders making 80 calls to db a request, was 1" | The server was so overloaded that requests had no hop there yet. A wait for a traced server that has not read should go to that server's queue |
| `quadratic-dedupe` | A wait for a CPU first, then CPU in `main.quote` | The culprit is probably inlined, so its caller was named. Go's table of inlined calls is not read |
| `regex-backtracking` | CPU on the right host, with no function | The recursion is probably deeper than the 8 KiB that are copied |
| `regex-per-request` | A wait in `main.price`, then for a CPU | Under overload the function that took the CPU is a holder, and is lost among many |
| `json-snapshot` | CPU in the right Node.js thread | No function was found |
| `exec-sync` | The right thread "waiting for another thread" | A nested poll that waits for a child is not followed to it |
| `cache-flushed` | The database's CPU, with more calls to the cache | The new calls to the database were not the ones named |
| `slow-dns` | "Untraced peers" | A datagram's peer has no address |
| `container-paused` | A wait for a CPU on the right host | The freezer is not told from the run queue |
| `uv-pool-starved` | A queue behind Node.js's own threads on the CPU | Nothing says that it is another endpoint's work |
| `backup-neighbour` | A wait for a CPU on the right host | Several neighbours share the blame, so none is named |

These explanations come from the sentences alone; the recordings were not studied.

Round 1 also said that a migration held a lock "because of a process that has just started". That was true of the process, and no cause. The sentence now says "in".
