# A full pool is a cause of its own

**Problem.** A wait for a pooled connection was followed to what ended it, which is the healthy server behind the pool. One arrival stood for hundreds of turns.

| Option | Why, or why not |
|---|---|
| Count each request's calls, and infer the limit | Links are worst just there: a loop that is a second behind has hundreds of requests in hand |
| Read each library's pool | One reader for each library and version. Java's is the exception, since the class that a thread parks on is one fact for all libraries |
| Watch the connections alone | Chosen. A pool is full when one connection is written to again just after its answer, while all others are in use |

A connection is also in use while the thread that last read it awaits another server. That is a transaction that is kept open across an outside call.

## Results

One recording each, judged by the builds before and after.

| Case | Before | After |
|---|---|---|
| Node.js, with `maxSockets` at 50 | 91% is the store, sleeping | 84% is a full pool of 50 connections to the store |
| Tomcat on virtual threads, with HikariCP held across a slow call | 57% is "waiting to be resumed" | 88% is the outside peer, "which fills app's 10 connections to db" |
| `load_with_uneven_work` | 87% is a queue behind "threads that were waiting for a peer", with a doubt | 92% is a full pool of 2 workers, with 174 requests a second, was 41 |

## Wrong turns

- The first answer for Node.js said that `GET /photo` holds 67% of the connections. In truth `GET /album`, with four calls a request, held about 63%: many of its calls were linked to no request. No endpoint is named now if the calls that are missing, against the baseline, could hold a fifth as much as the leader.
- A request's time in a worker was its whole time less its queue, and some queueing went uncounted: the worker's own waits for a CPU, and all of it on a connection that one thread had always read. The victim then held "57% of the workers". With the first mended it had 51%, and with both the true occupant has 98%.
- Finished queue time with no edge was handed to whatever hop was open on that host at the range's end. One stray wait so took 84% of a rise, and in a leaked pool 100%. An open wait that names nothing now takes none. I first blamed the trails, and spread such waits over the occupant's own time, which changed neither answer and was dropped.
- A queue's time moves to what its occupants did. For a background job that takes every place, that would leave "a thread sleeping" and lose the pool. Such a wait stays, with its holder, as a lock does.

One connection cannot be told from a lock, and two count only if both change hands, since the other may be a long poll.
