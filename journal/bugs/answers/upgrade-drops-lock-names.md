# After an upgrade, final verdicts lost their lock's symbol

**Found by** the second outside check of the operator's tools.

**How it showed.** An incident on a mutex in 48 processes, sealed by 0.2.0, was "waiting on lock books_mutex" before the upgrade and "waiting on a lock" after.

**Cause.** Old summaries may hold the names of locked files, such as session cookies, so a label with no address was dropped. A mutex's address is folded away when there are many.

**Fix.** The label stays if its row has been folded that far, and it is written as a variable's name with no data in it. The row's system call is its holder's, so it cannot tell the two apart.

**Cost.** In old results, a locked file with a name such as `mary_jones` and no known holder is still shown, and a mutex that is called `table` is not.

**Test.** `Summary.AnOlderOneKeepsASymbolWhoseAddressWasFoldedAway`.
