# Refusing collectors before 0.3.0

Live collectors are supported one release back. Older ones were still taken, with a line in `status`. They name no cluster in their calls, so a reused address could lead them to another one.
And they do not say which cluster acknowledged a stream, so after a restore the stitchers guessed that from three times.

| How to know one | |
|---|---|
| The protocol's version | It has been 1 in every release |
| The version of its batches | A new collector delivers old spools, and `replay` old recordings |
| No `defined_by` in its open | A stream that is open at the upgrade only appends |
| **Its calls name no cluster** | Taken. One place sees every call |

The reply matters as much. `MALFORMED` tells a collector that its batch can never be taken, and `NOT_OPEN` makes it finish an inherited stream. So an append gets "try again", after which it opens its stream.
That is refused in words, which it logs while it goes on spooling.

The guess, its stored time and the line in `status` are deleted. The readers of old batches, spools and folders stay.

**Cost.** Until it is upgraded, such a host holds up final results as any silent one does. After the silence limit its spooled events are counted as `late`.

**Tests.** `Losses.ACollectorThatNamesNoClusterIsRefused`, and `clusters/old_collector_is_refused` with the real programs.
