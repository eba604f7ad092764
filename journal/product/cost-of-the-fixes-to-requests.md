# What the fixes to requests and verdicts cost in CPU

The fixes to framing, links, waits and `why` add state to the slicer, and a second look to several of its rules. We feared a slower slicer, and measured 870813b against ca223b0,
which has the first form of each. Five runs of each alternated on an idle machine of 32 AMD EPYC cores. The recordings were 8.0 M events of two estates of real servers, one with a busy pool and one with a JVM's pauses.

| Median and range | Before | After |
|---|---|---|
| `stitch-lab slice --repeats 5`, nanoseconds an event | 411 (398 to 462) | 413 (404 to 417) |
| Ten runs of `stitch why --input`, CPU seconds in user space | 31.2 (27.6 to 32.8) | 30.4 (26.9 to 32.3) |

Neither differs by more than its runs do. The collector's cost was not measured, though it now copies more of PostgreSQL's and HTTP/1's replies.
