# Three causes that led nowhere, or to the wrong place

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| When the network dropped a back end's larger replies, `why` led with HAProxy "waiting to be resumed". The true cause stood in a note | The slowest requests waited in the proxy's queue for another endpoint, whose workers hung on that back end. Nothing records what ends such a wait | A rise whose first cause is a bare wait or unknown time yields to one that began with it, at the same entry, with a plain cause and a tenth of its height | `test_no_proxy_is_blamed_for_dropped_replies` |
| A new connection for each query had no known cause | The wait for a server's greeting, and a login of under 2 ms, are part of the first call, and no callee covers them. Over 1 ms of such a gap is `unknown`. It did not show with PostgreSQL, whose fork is long enough to be followed, in six variants; it did with MariaDB | The call records when it went on from its login, and that is evidence for so much of the gap. In 100 requests, unknown time fell from 16.6 ms to none | `graphs/connection_for_each_query` |
| A neighbour that thrashed lent its reason to a request's wait for a page | The count of refaults was the machine's | The waiter's own memory cgroup must have had some too. A neighbour in the same cgroup still lends it | `Refaults.OfANeighbourAreNotLent`, on made-up counters |

Following the proxy's queue to its occupants would be the better fix for the first. It needs HAProxy's own pointers, and was not built.

A table lock's holder is still only an address if it is a traced job that serves nothing. The linker knows that connection's host, but a root keeps only its origin, and carrying the host would cost every request.
