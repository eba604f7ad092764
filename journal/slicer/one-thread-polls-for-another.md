# A callee's time stayed with Varnish

## The problem

Before MediaWiki, Varnish got 75 to 97% of PHP's time, as "waiting for another thread, namely cache-epoll". With kept connections off, PHP got it. So we blamed the poller: a fetch sleeps on a futex while another thread watches its socket.

## What it was

That was the smaller of two causes. A small case with a real Varnish gave the callee too little time in 46 of 60 requests.

| Cause | Fix | Requests still wrong with only this fix |
|---|---|--:|
| Varnish reads chunks' sizes a byte at a time. Once a size had not been copied, the framer looked for the last chunk at the end of one transfer, and missed it. The next reply's end then passed for it, and every later answer on that connection went to the call before | The framer keeps the last six bytes across transfers. With another reply owed it gives up, as it already did in mid-reply | 1 of 60 |
| A wait is the call's if the answer's last byte ends it, or if it is on a socket. A futex wait that only the first bytes ended was neither | See below | 8 of 60 |

With both, none is wrong. Before a real MediaWiki the second cause mattered more. There Varnish had 46% of a profile of PHP's requests, and now PHP leads it with 56%.

## Options for the second

| Option | Result |
|---|---|
| Any sleep while the thread's own call is out is the call's | It takes waits for pools and helpers too |
| Look for the answer's first read while walking the path | It mends the request itself, but not those that wait for its lock or worker |
| **Record it in the timeline.** When a thread reads an answer that came during its last sleep, and a helper that had polled since then woke it, that sleep was on the socket until the answer came | Every rule that knows of waits on sockets then applies |

A sleep that has not ended has no such fact. It is the call's if the thread's own call is out, and its runtime does not say that it awaits a lock or a pool.

**Tests.** `polled_test.cc`, two in `layer_test.cc`, and `graphs/one_thread_polls_for_another` in the corpus.
