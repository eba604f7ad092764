# The join looks across a step of the clock

**Problem.** Collectors [take a step together](../cluster/clock-epochs.md), but about 100 ms apart. A call in that time had its callee on the other side of the step, and 14 of 4,747 requests lost it.

| Option | Verdict |
|---|---|
| Always look seconds ahead | Every result would be that much later |
| Look ahead for each call that has no callee | The same, wherever anything calls an untraced server |
| Step at one agreed instant | The error of two clocks remains |
| Keep the last roots waiting, and file them after the step | It needs no change to the driver. But their windows would be wrong, and their origins and trails forgotten |
| **A slicer tells of the step, and the windows before it look across** | Chosen |

One run of the linkers must hold the whole step, so nothing about it is in a residue. Owners tell the driver, which ends no run inside one. The windows that were stepped over are nearly empty, so that run is small.

**Left.**

- Steps of over a minute. Servers and trails lapse, and each sweep would pull every waiting tree.
- A host that was suspended steps alone, over windows in which others were at work. One run over those could be of any size.
- If hosts do not get past the step within 30 s, as when they are slowed until the seal moves, the driver goes on without looking across.
- An error that no host knows of. Nothing in the records tells its calls from those to an untraced server.

The first of these is [mended since](outside-needs-a-fact.md#clocks).
