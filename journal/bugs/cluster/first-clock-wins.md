# One fast stitcher that started first sealed the future

**Found by** the outside checks of the collector and of clients' records.

**How it showed.** A stitcher 10 minutes fast came up 3 s before the others. A collector took its time, empty windows became final 563 s ahead, and no event was taken afterwards.

**Cause.** A stitcher told its own time until it had heard a majority. A collector counted a round with one answer, and follows a rise at once.

**Fix.** A stitcher with no [agreed time](../../cluster/agreed-time.md) does not answer the call, and opens no stream. The first member of a new cluster cannot know that others will come,
so it marks its time as unconfirmed. A collector puts off such a time for a minute if its own wall clock disagrees, and other stitchers on its list are still silent, or that one has etcd and started under a minute ago.

**Cost.** After a restart of all stitchers, collectors get no time until most are up. A host with a wrong clock waits a minute for a cluster of which only the first member has started.

**Tests.** `WrongClocks.OneThatStartsFirstGivesNoTime`, `OneThatFoundsTheClusterMisleadsNoCollector` and `ALoneOneThatIsSoonCorrectedMovesNoCollector`.

**A fix that went too far.** The time at first took a strict majority. An outside check restarted two of four, which may plan and take streams, and they had no time. Half is now enough (`Agreement.CanBeReachedByHalfOfTheMembers`).

**A wrong guess.** Using every answer of a round once one of them was confirmed: when the third member joined, the first two still gave the slow time for a beat, and outvoted it.
