# The MySQL framer found its place only at a whole header

**Found by** the check of the old tests' inputs, which the new framer's tests had left out.

**How it showed.** A first statement whose header came in pieces had no name. After a loss, a command with no reply passed for a request.

**Cause.** It began only at a transfer with four bytes or more, which followed a reply.

**Fix.** It also begins at a piece of a header, and at a whole command that is owed no reply.

**Tests.** `MysqlOperations.AFirstHeaderMayComeByteByByte`, `Mysql.NorAreTheyAfterBytesThatWereNotCopied`, `Mysql.NorIsOneThatCannotBeUnpacked`.
