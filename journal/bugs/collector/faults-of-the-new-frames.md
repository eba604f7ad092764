# Three faults in the mended framers of PostgreSQL and MySQL

**Found by** the outside check of those fixes, in work that was not yet released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The 40 reads of a cursor of node-postgres were 8 requests, one of 6.7 s | Rows that came before their `Flush` always waited for a `Sync` | The answers that are left are counted | `Postgres.RowsThatComeBeforeTheirFlushEndWithTheirLast` |
| On an older MariaDB connection, a pause still ended a reply | The server reads a header apart, and a long reply does not show the protocol | The body of a statement does | `Mysql.OrByAStatementWhoseHeaderWasReadApart` |
| A long result and then an update had `frames_lost` | After rows that were not copied, only an OK with no text was an end | So is any OK that follows an end | `Mysql.FindsTheEndOfRowsThatWereNotCopiedOrSaysThatItMissedIt` |

They cost nothing.
