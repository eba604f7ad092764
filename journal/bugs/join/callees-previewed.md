# A late host's first callees were shown as requests

Found by the outside check of the readers. A host fell behind just before it first called a service. Until they were final, that service's hops were `complete` requests.

**Cause.** A provisional join held a root back only if its service was known to be called, by that client or by anyone.

**Fix.** The topology also learns traced hosts' addresses, and at which services each has entered requests. A root from such an address to any other service is held back. Both facts are learnt from final
results alone, so that a topology of an earlier release hides nothing.

**Cost.** While a host is late, the first requests that an untraced process on a traced host sends to a service are hidden until final.

**Test.** `Remainder.ARootIsHeldIfItsClientIsATracedHostThatHasNotEnteredThereBefore` and `clusters/callees_previewed`.

## It came back

[Origins](../../join/origins.md) replaced the topology, and a host that has never called has no guise. The script is among the slow ones, which CI does not run, so nobody saw it fail: 74 of 74 callees on 9f308f90, where 0.3.0 passes.

**Fix.** For its first 30 s of silence such a host is [a stranger](../../join/the-album.md), so roots are doubted at every host that is no known entrance. The script passes again. `Origins.LateHostsThatHaveOnlyServedHideNoRequest` guards the cost.

**Not built.** Keeping it a stranger for good. A dead database would then hide an untraced client of an inner service until the silence limit. So after 30 s its callees still count.
