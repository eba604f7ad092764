# One rule for the wait

**Problem.** Three outside checks found the same two faults in when the cluster stops waiting for a host ([a full disk](../bugs/cluster/foreign-files-cut-the-wait.md), [an outage of the fleet](../bugs/cluster/outage-gives-up-the-fleet.md)). The rule was written three times: for `--wait-for-hosts`, for `--silence-limit`, and for hosts that are refused a stream. Only the first asked whether other hosts got through, and it asked the wrong thing: whether others were *ahead*, which stays true while they stand still. "The logs are full" was written three times too, and one of those had no caller but a test.

**Decision.** `EndOfWait` in `patience.cc` takes one length of silence and decides for both flags and both kinds of host. That length is measured by a clock that only runs while the cluster is known to be in reach.

| Option for the clock | Against it |
|---|---|
| Each owner stops its streams' timers while it hears nobody | An owner with one stream, or only dead ones, knows nothing of the others. The owner's raw silence is also what `status`, succession and placement need |
| The planner counts while some report has a short silence | The first second of every outage counts, and the least `--silence-limit` is one second |
| **The clock moves to the last moment at which some host was heard, by a second at most in one look** | A host that is cut off with all others is charged up to a second |

The counted length is stored where the raw one was, so it outlasts restarts and needed no new field.

**When nobody is left to be heard.** If one host dies and the only other stops cleanly later, no host gets through, and yet nothing suggests an outage. Without a rule for this, the second host's last windows would never be stored. So the clock also runs while the stream that has come furthest is one that has ended. It must lead by a window, or a collector that happened to stop just as a fleet was cut off would start every timer.

**Which disk ends the wait.** We first tried "it would not be full without the waiting records". That is true of any disk that other programs have filled to just above the reserve, with one megabyte of ours on top. The rule now asks that the waiting records take half of the reserve themselves: 128 MB, or a twentieth of a small `--disk`. Each stitcher says so in its heartbeat, and only those that are heard count.

A refused host that keeps calling is never silent, so its wait has no end. It is still passed once a full disk has slowed other hosts for a minute, whatever filled it, since their spools would overflow.

**What it costs.**

- `--silence-limit` no longer gives up the last hosts of a cluster if they all die, a lone host, or a replay that was killed, until some other host has got through for that long. The manual always said so. `retire` still does it at once.
- A refused host that keeps calling is no longer given up by `--silence-limit`.
- While other files fill a stitcher's file system, a dead host slows that stitcher's hosts for 90 s and not 15. They spool meanwhile, and are moved after 20 s if other stitchers have room.
- One more pass over the roster on each watcher, twice a second, in place of two.

**Not mended.** After a cut of 7 to 12 s, TCP's back-off keeps a collector away until the 12th second, when its connection is replaced. That only matters with a `--wait-for-hosts` under 15 s. After a longer cut it needs up to 2 s to connect, so an outage within 2 s of the wait can still pass it.
