# One query took every statement id, and others had none

**Found by** the outside check of requests' graphs.

**How it showed.** psycopg2's lists of UUIDs gave one query 2,048 ids. All queries after MariaDB's `SET STATEMENT ... FOR` were named `set`.

**Cause.** Only bare literals and neighbouring rows were folded. `set` was taken to do no work.

**Fix.** An item of an `in` list or an array, and a row, is dropped if an earlier one has its shape. The preamble is skipped.

**Cost.** Such statements get a new id once.

**Tests.** `Shape.AListOfCastsOrCallsIsTheSameAtAnyLength`, `Shape.AStatementWithLimitsIsThatStatement`.
