# A trace id that the gateway starts could not be looked up

**Found by** the outside check of the readers.

**How it showed.** `otlp` exported 20 requests under their trace ids, and `show` found none of them.

**Cause.** The search and its index read the root's id, and the export any hop's.

**Fix.** Both read every hop.

**Cost.** Windows that an earlier release stored have no such key in their index, so those are still not found.

**Test.** `Selector.FindsATraceThatBeginsBelowTheRoot`.
