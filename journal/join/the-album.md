# What a provisional join knows of the hosts that it lacks

**Problem.** A root is from outside unless it looks like the call of a host that was not watching. The roll says who looks like what, and each era had its own, made of the windows that it happened to read.
The driver then guessed what that roll might lack, with `unmet`, `forgetful`, newcomers, strangers and a lead that started again for "lessons". Each guess failed one way or the other.

| Fault | Cause | How we knew |
|---|---|---|
| Up to 65 invented requests after an upgrade | A slicer told its portrait at its start and then every 16 s. After an upgrade it starts from a checkpoint, in windows that are sealed, so no join read it. The driver took every old tenure for known | The witness's `upgrade`, seed 1. The cause is from reading the code |
| No request counted, for 41 s on separate machines | With no residue in reach, every late host was a stranger, and the list of entry hosts was in the same residue | `Origins.RequestsAreCountedWhileBothCopies..` had 0 of 19 |
| The same in a new cluster | The lead learnt of a late host only from the seal | `Origins.ANewClusterCounts..` had none |
| A few too many while hosts die and stitchers fail | We take it to be that a stream which has ended is missing no more, so nothing doubted its callees in an era whose roll lacked it | 2 of 240 seeds of `Origins.NorDoHostsThatAreGivenUp..`, with 19 for 0 and 6 for 3. The random faults skip this check when hosts are given up |

## Options

| Where the facts are kept | Verdict |
|---|---|
| In the seal | It is written twice a second, and would grow by about 100 bytes a host |
| On the roster, told by each owner | An owner cannot know what its host looks like behind NAT, or over loopback under another name. Only a linker sees that |
| Each collector lists its addresses when it opens | The only one that helps with a host that never sends. But it misses NAT and later pods, and replays and 0.3.0's collectors list none |
| Only the entry hosts, and doubt all other roots while any host is late | Some host is always dead in a large fleet, so a new gateway would not count for 15 minutes |
| **One key in etcd for each stream, fed by every linker** | Chosen. The others were not built |

Linkers reply with the looks that have changed, and with the streams that took requests or calls. The coordinator adds them up in the *album*. A steady host costs one or two writes an hour.
With each step the driver says which records the era has gone without in the last minute, and what those hosts look like. The linker doubts a root in four cases:

1. It looks like such a host's call, and began within a window of what is unread.
2. Its own host was unread since it began, and it looks like any traced caller's. A call is forgotten unless its callee says that it is still at work.
3. The same, if it began before a skip or a break in the chain of residues.
4. A *stranger* is unread, and the root's host is no known entrance. A stranger has never been seen to serve or call. After 30 s of silence it doubts only hosts that traced ones call.

A step is linked again only if it did doubt a root. Before, every step with a stranger was. No final result depends on the album, so it needs no compare-and-swap.

A portrait is now in every window, unless it is large. At an upgrade, a slicer recalls one from the sockets in the old checkpoint, and the survey of the seam brings it to the album. So a host that was dead already is known too, though not by a translated address.

## Wrong guesses

- **That a presumed end files a finished hop in another window.** We ended a copy of the slicer after every batch of 39 real recordings and six simulated hosts. In 5,193 such ends, no hop that was not marked as cut or as a set-up had moved or vanished.
- **That late hosts alone would do.** The old rules passed 160 seeds of hosts that come and go.
- **That only a start with no residue needs the album in its roll.** One seed of 240 still showed 3 requests for 0, just after two hosts were given up. Now a lacked stream that ends is added to the roll, and so are all callers after a break in the chain. Such a step is never sealed. Then none of 600 seeds had a request too many.
- **That a host is known after two windows.** In `plague` a quiet host has about two requests a second, so one in eight has shown nothing by then, while a busy one is known after one batch. Now it goes by what was seen.

## With the witness

Each run had 100 s of load, on a machine with a load of 50 to 120 on 32 cores. None previewed a request too many: `upgrade` with seed 1 twice and with 7104, `plague` with 4001, 4005 and 7103, and `stragglers` with 4001.
The old rules did not fail `plague` 4001 on counts either when we ran it again, so the simulation is the better evidence there.

Two later `upgrade` runs failed on 3 and 5 final requests that differ from `--input`. Seven of them show offline: a slicer that has taken over marks them `ambiguous`. The eighth, in the seam's first window, was not explained, but [a later one like it](../bugs/slicer/sleep-across-an-upgrade.md) was. Both seeds passed after 17bc5461.

In `plague` 4005, `why` said that the gateways were down, about a range in which its own figures had 6,008 requests. We had looked for that only in windows that are not joined yet, where it does not happen.
A read passes over provisional results that no live stitcher holds, so we infer that those windows' heads were out of reach, and they seemed empty. Such a window now waits for every host: `Origins.NorAreThoseWhoseResultsAreOutOfReach`. That seed then passed, though with 9 faults in place of 19.

## What is left

A host that is silent from a new cluster's start may be the gateway of all the others, and nothing recorded tells that from a dead leaf. Requests stay `unknown` then.
A host that has served but never called, and first calls while it is late, still makes provisional requests once it is 30 s late. So does a new pod of a late host.
The album could have the addresses at which a host serves. But then an untraced client on a dead database's machine would count for nothing for 15 minutes, and those windows would be joined twice. That was not built.

## A preview from the seal, without its residue

Seed 231 of the random faults had shown "2 requests of 0" once. On its own build, a list of those roots and of each step's caution showed why. The residue's holders were down, so a preview began cold at the seal. Two callees in its first window belonged to requests that were already stored in the window before, since their host's clock was ahead. Only the residue has those marks.

A cold preview doubted roots that began before its first window. That is enough when it skips, since it then reads one window more. It now also doubts those of the first window that it reads.
