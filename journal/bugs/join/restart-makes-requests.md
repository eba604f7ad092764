# Between two collectors, a host's callees were requests

Found by an outside check of upgrades, in 3 of 3, and then with a plain restart: 179 hops of a back end were final, complete requests. So were all callees while the next collector's spool was full from its start.

**Cause.** Only a stream that broke off told the join whom its host calls. And a new stream's gap had no habits to tell, since it had seen no call yet.

**Fix.** A stream that closes tells its habits too, unless all that it traced has ended. They hold until one of its ports serves again, or for 30 s. Each gap names its host, and one that begins
within 10 s of the end of such an absence prolongs it. An absence now goes by when a hop began, so a slow callee that ends after the host's return is no request either.

At first the whole window of the stop was hidden. An outside check of this fix showed that real requests from the host's own address were then lost at the end of every recording.
So the stream also tells the time of its end, or of its first open call that is in no hop yet, and what began earlier stays a request.

| Option | |
|---|---|
| Hide for an hour, as after a kill | Taking a gateway's collector away on purpose would hide all its back ends |
| Hold the seal until a successor comes | Every clean stop would delay final results |
| Let the next stream end the absence by its host's name | Tried before: see [that bug](lost-caller-serves-nothing.md) |
| Keep closed streams' habits for an hour, for a later gap | Each partition writes them with each step, and pods come and go all the time |
| **Hide for 30 s at most, and let a gap prolong that** | A restart takes 3 to 5 s |

**Cost.** When a stream closes, nothing tells a restart from a stop that is meant to last. After the latter, hops from that host's address to the ports that it called are `unclaimed` for 30 s.
After a restart that takes longer, they are requests again until the new collector runs. A lost caller takes up to 18 more bytes in a residue, and stays there for 60 s after its host's return. Time was not measured.

**Tests.** `Gaps.TheJoinIsToldOfTheTimeBetweenTwoCollectors`, `Hiatuses.*`, `collectors/restart_makes_requests` and `collectors/restart_in_a_gap`.
