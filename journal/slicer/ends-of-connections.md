# An exchange ends by its connection's states

**Problem.** The collector dropped most FINs. The slicer guessed who had left first from a thread's polls, and whether a closed descriptor was the last from
forks and `sendmsg`. Thirteen known issues came of that, and most said "tried: it has the same events". A stream of over 10 s was cut back to its first byte and
stayed `complete`, so a slower stream looked faster.

| Option | Why not, or why |
|---|---|
| More rules on the same events | A hang-up and a goodbye differ in no event that was collected |
| Report every FIN's arrival | Older kernels have no hook for it, and it does not say whether a close was the last |
| `inet_sock_set_state` (chosen) | It was attached already, and is in Linux 6.1. It gives the order of both closes and the unread bytes, and a socket that is passed on changes no state |

With a connection for each of 2,000 requests, it added 2,043 events to the back end's 37,900, and 4,172 to nginx's 92,800. The hook's own time was not measured.

## Results

Each script of `tests/known/graphs` was run live, on a busy machine.

| Script | 0.3.0 | Now | Now, on 0.3.0's recording |
|---|---|---|---|
| `graceful_goaway` | 0 of 10 failed | 10 | 0 |
| `tls_reply_ended_by_close` | 513 ms listed as 0 | 501 | 501 |
| `hang_in_reply_at_a_gap` | 0 of 3 hang | 3 | 0 |
| `firewall_syn_retry` | 78 of 2,000 wrong | 0 | 4 |
| 22 that held before | All hold | All | All |

The firewall needed no new event. A callee begins with the first byte, so the call is now dated by its first write, and not by its connect.

## What the states alone got wrong

- **TLS closes before TCP does.** curl closes on the server's alert, so the client was first although the server had ended the reply. Go closes on the client's alert, so the
  server was first although the client had left. An alert therefore counts as a close. One that was read together with a `GOAWAY` was missed at first: 1 of 20 feeds failed.
- **A client may close its own side and read on.** TCP shows nothing else, so the 10 ms after its request stay as the test.
- **The survey is silent about a connection that had no packet.** The first version waited for its word after a gap, and so gave up every hang in mid-reply. Its unit test passed,
  since that supplied the word. Now a stalled reply keeps its frames unless the survey contradicts it.
- **A request that the survey found ended** still took later work if it was also marked for the gap. One of 0.18 s was listed as 12.5 s.

## The survey

It walks the kernel's table of sockets once a second, and tells of each that has had input and no output since, after 2, 4 and 8 looks and then every 8.
That replaced a list of passed-on sockets which the framers kept, and which needed frames. By `strace -T` on a busy machine, a walk took at least 2.8 ms with
200 sockets and 7.7 ms with 18,000.

## Guesses that stay

| Guess | Why |
|---|---|
| All of `unreported.cc` | Unix sockets have no such tracepoint, and older recordings no such events. Where a poll leaves it open, the hop says `who_left_unseen`. So nginx's 30 abandoned replies in a recording of 0.3.0 are no longer `complete` |
| An error within 250 ms of a client's leaving is not the server's | Tried without the limit: a real error that comes much later was then no failure |
| A request that is dropped within 200 ms and sent again is one request | Only the client knows. Size and addresses now must match too |
| A feed that its client leaves is timed to its first byte | Its length is the client's choice. It has the doubt `subscription` |

## Cost

The slicer did not get smaller. The folder grew from 2,918 lines to 3,462 before lookups, since the old guesses had to stay beside the facts.

Instructions an event, by cachegrind of `stitch-lab slice` on five scenarios that 0.3.0 recorded. They include the other changes up to f612c82b, and in the three that were broken down no function added as much as 1%.
Times on the shared machine varied by more than these differences.

| | `asyncio_fan_out` | `five_tiers` | `connection_per_call` | `http2_streams` | `nginx_busy` |
|---|---|---|---|---|---|
| 0.3.0 | 636 | 757 | 981 | 1,316 | 1,611 |
| Now | 662 | 784 | 1,004 | 1,355 | 1,680 |
