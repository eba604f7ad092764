# `deep-audit` said FAILED while a dead host's name was in use again

**Found by** the outside check of the operator's tools.

**How it showed.** All events of the new machine were "still open", and its hops were "not in the raw log". After `retire` the same range passed.

**Cause.** The audit took a stream to be in a gap if any awaited host had its name.

**Fix.** It reads the stream's own gaps from the roster. The notes in the log will not do, since one may show a gap that has since closed.

**Test.** `DeepAuditTest.ChecksAStreamThoughAnotherOfItsNameIsAwaited`.
