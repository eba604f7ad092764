# A valid statement sent words of a value

**Found by** the outside check of requests' graphs.

**How it showed.** `note='James\' divorce hearing #2'where id=1` was named `note=? divorce hearing`.

**Cause.** The lexer read a text with both settings for backslashes, and dropped a reading that it found malformed. It was stricter than the servers, so it could drop the true one. The same held for `\N`, `$name`, `1--b`, a continued `E` string and `ANSI_QUOTES`.

**Fix.** A reading that is merely odd goes on to the end. A shape is sent only if each of its words is outside the values of every other reading. The one exception is the dialect's usual reading, when no server would accept the other and a keyword or sign follows the string in doubt. Without it, `'O\'Brien'` would be unreadable in MySQL.

**Cost.** In MySQL, a value with an apostrophe and then `#` or `-- ` can make its statement unreadable. So can a value that ends in a backslash, under `NO_BACKSLASH_ESCAPES`.

**What is left.** A statement that its server refuses, in a session with the unusual setting, can still be read the usual way. An alias or an unquoted value is a name to any reader.

**Tests.** `Shape.HasNoValueOfAValidStatementWhateverTheSetting` and `Shape.NorOfOneWithAStrayQuoteUnderTheUsualSetting` plant values in generated statements.
