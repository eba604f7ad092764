# A stitcher that was cut off stayed ready for 9 s if the others' heaps had overflowed

**Found by** an outside check of the [allowance for overflowed heaps](overflow-passes-for-death.md).

**How it showed.** After a burst, one stitcher was cut off from its peers and etcd. `/readyz` said 200 for 9 s, and a question got its 503 after 10.5 s and not 3.5.

**Cause.** The 8 s that an overflowed member may be silent also counted when a node asked whether it hears most of the others.

**Fix.** That question goes by silence alone. It moves no work, and matters only to a node that also lacks etcd or is marked down.

**Cost.** None. The allowance itself still lasts for as long as a sixteenth of `--memory` is on disk, which can be well past the burst.

**Test.** `Overflow.OfTheOthersHidesFromNoStitcherThatItIsCutOff`.
