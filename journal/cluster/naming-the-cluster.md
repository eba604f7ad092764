# Naming the cluster in every call

## Where the name goes

| Option | Why not, or why |
|---|---|
| A field in each request and reply | Some twenty messages, and the next one forgets it |
| The transport's greeting | A new version shuts out released collectors, and the simulator would not run it |
| A suffix on the method's name | An old stranger refuses it unasked, which is attractive. But tools that read the wire go by method names |
| A stamp at the end of the head | An unstamped head ends in those two bytes once in 65,536 |
| **A stamp at the start of the head** | No head begins with field 2047, and the head stays a valid protocol buffer. One wrapper of `Network` does it, in the simulator too |

An unstamped call between stitchers gets no reply, not an empty one: the results plane reads an empty reply as success.

## When a collector goes over

A stranger and a cluster that was rebuilt on purpose both answer at a known address with another id. Waiting loses nothing while the spool lasts, and going over cannot be undone.
So when it meets a stranger, a collector asks every address that it knows, and:

| Our cluster | The other | It |
|---|---|---|
| Answers anywhere | | Stays |
| Answers, but has never had most of `--cluster` | Has most of them, and more members | Goes over: it had started with the stranger |
| Is silent | Has most of `--cluster`, and over half as many members as ours had | Goes over at once |
| Is silent | Any other | Goes over after 60 s |

We also thought of comparing the clusters' ages, since a rebuilt one is younger. So is a stitcher that was started by mistake, which is the common case.

At first the second row asked only that ours was now at few of those addresses. The check of the fix moved two stitchers, gave their addresses to a larger cluster, and the collectors left a healthy one.

A lone stitcher that is started on the wrong folder cannot be told from one that was rebuilt.

## What it shook loose

The change dealt the simulation's dice anew, and `Overload.WhileAHostIsLateOldGraphsMakeRoomForTheLogs` failed: a disk passed its limit by 6%. That test had passed by the luck of its seed.
