# MySQL's new framer misses four inputs that the old reader took

**Found by** the outside check of changed tests, which gave the new framer the old tests' inputs. No real server was seen to do any of this.

**How it shows.**

- On a connection whose login was not seen, a statement has no operation and no status if its header is read byte by byte. Inside TLS it is the same.
- After bytes that were not copied, a goodbye that is read byte by byte is missed.
- After a compressed packet that cannot be unpacked, commands with no reply are no longer known as such.

**State.** Open, and not tried.

**Tests.** `MysqlOperations.AFirstHeaderMayComeByteByByte`, `Mysql.NorAreTheyAfterBytesThatWereNotCopied` and `Mysql.NorIsOneThatCannotBeUnpacked`, all expected to fail.
