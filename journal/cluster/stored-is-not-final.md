# Stored is not final

**Question.** A host has gone silent. It may be dead, or cut off with a full spool. What happens to everybody else's windows?

Up to 0.5.0 one mark, `final`, meant both "will not change" and "may be exported, thinned and freed". One dead machine therefore stopped exports, counters and retention, and every other host's records piled up until the disks were full. Then the host was given up, and whatever it sent later was thrown away. In a fleet of spot instances that was the usual state.

## Options

| Option | Against it |
|---|---|
| Give a host up after 90 s by default | A cut of two minutes would make answers final that lack a host, and lose its events |
| Wait for ever, and make waiting cheap | The records of all other hosts must be kept, so the cost grows with the wait. Exports still stop |
| Store without it, and join again when it returns | Needs the same records. And a stored window would change after it was exported |
| **Store without it, and keep its records beside the windows** | A request that was split stays split in counts, until a question asks for `--late` |

## Decision

There are two marks. *Stored* says that a window will not change, and moves after `--wait-for-hosts`. *Final* says that no known host can add to it, and still waits for the host or an operator. [The design](../../docs/design/late-hosts.md) has the mechanism, and [the next entry](supplements.md) what becomes of the records.

Only silence passes a host. One that is sending, or whose batches the cluster has yet to slice, is waited for however far behind it is: otherwise an overload would push healthy hosts into supplements. Silence counts only while some other stream is ahead, since a cluster that hears nobody is probably the one that is cut off. Full logs shorten the wait to 15 s, because by then waiting slows the hosts that are alive.

Which windows go without the host is a *gap* in etcd, and not a choice of the coordinator. So any coordinator, and the deep audit, reads the same records.

## What the simulator found

- An owner that had not yet heard that a gap was closed told the join that it had nothing for any window. One seed booked 122,209 of 122,389 events. A report now carries the roster's revision, and counts only up to the first window that has changed since.
- A returning stream says that it has watched its host all along, which is true. The join then took the callees of its unread calls for requests from outside. The roll now counts windows in which it did not read a stream as unwatched.

## What it costs

A cut of over 90 s used to end in whole results, if the disks held out. Now its windows lack the host for good, in counts, `why`, incidents and exports, and say so. Its hops are there for `show` and `--late`. An operator who prefers the old trade gives a longer `--wait-for-hosts`.

A host that is awaited keeps a place in the roster and a checkpoint on two disks until it returns or is retired.
