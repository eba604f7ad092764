# One error in a PostgreSQL pipeline shifted every later reply

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** Queries of 0.5 ms were listed at 301 ms, the pause between them.

**Cause.** After an error the server ignores all up to the next `Sync`, but each `Flush` was still owed a reply.

**Fix.** The error ends the flushed requests that are open, and later ones are no requests. A batch that is answered before its `Flush` had the same fault, and now ends with its `Sync`. It cost nothing.

**Test.** `Postgres.WhatIsSkippedAfterAnErrorIsOwedNoReply` and `Postgres.ABatchThatIsAnsweredBeforeItsFlushEndsWithItsSync`.
