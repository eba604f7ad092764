# A kept open revives a duplicate that was refused

**Found by** the check of the fix for [collectors that call while etcd is down](forgotten-while-etcd-is-down.md).

**How it showed.** A second collector of the same processes started while etcd was down. It was refused when etcd returned, and exited. Its rival then stopped. A stitcher that got etcd back only after that admitted the duplicate, and final results stopped.

**Cause.** A refusal is not stored, and the rival that would have caused another was gone.

**Fix.** `KeptOpens` does not keep an open that has a rival on the roster.

**Open.** If the rival also started during the outage, it is not on the roster, and the duplicate is still revived.

**Cost.** A known duplicate is awaited only while it calls.

**Tests.** `Losses.AKeptOpenRevivesNoDuplicateThatAnotherStitcherHasRefused`. `Losses.AKeptOpenRevivesNoDuplicateWhoseRivalAlsoStartedInTheOutage` is expected to fail.
