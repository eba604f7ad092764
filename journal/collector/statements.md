# Statements as operations

**Problem.** With an index dropped, the answer was "postgres threads running on the CPU", and a request showed four bars that looked alike. The bytes of
the statement already passed through the collector, but no text of it may leave a host unless the operator says so, and a literal never.

## Where the text is read

| Option | For | Against |
|---|---|---|
| The wire, at both ends (chosen) | One reader for traced and untraced databases. PostgreSQL's and Redis's bytes were copied already | Blind to statements prepared before the collector started, and to TLS that we do not read |
| The server's memory (`debug_query_string`) | Knows old prepared statements | Only traced PostgreSQL. It must be read while the statement runs, so from the kernel side. Not built |

A statement is a `kEndpoint` object like a route, so that the slicer, the stored formats and every filter needed no new field.

## A lexer, and no parser

libpg_query parses one dialect, and needs the whole text. We need two dialects, and texts that are cut. A lexer of 140 lines is enough, since a shape only has to
tell statements apart and hide values.

The hard part is that where a string ends depends on the session: `standard_conforming_strings`, `NO_BACKSLASH_ESCAPES`, and character sets in which 0x5c can be half of a letter.

| Option | Result |
|---|---|
| Assume the default setting | Leaks under the other: in `'a\', ' secret '` the value is outside quotes |
| Follow the setting from the server's messages | Unknown on older connections, and a second state to get wrong |
| Call every backslash before a quote unreadable | MySQL's drivers write `'O\'Brien'`, so one statement would have two ids by its data |
| Lex with both settings (chosen) | The true reading of a sound statement is sound. If both are and they differ, it is unreadable. The second pass runs only when a backslash stood before a quote |

What can still leak is a statement that is malformed under the true setting and sound under the other, and a value that an application writes with no quotes, which is a name to any reader.
Verbs that take users' names as bare words (`SET ROLE`, `GRANT`, `LISTEN`) therefore keep only the verb.

A cut text cannot show which setting is sound, so its shape stops at the first string where it matters. It also stops before the last list, or a bulk insert would have one shape for each place of the cut.

## MySQL kept taking turns

Since 0.4.0 it [has frames](mysql-frames.md).

A full framer must find the end of each result, which depends on capabilities from the login (`DEPRECATE_EOF`, MariaDB's cached metadata) that an older connection has not shown.
Turns were already exact for it. So the framer only walks packet headers, reports a status for the turn, and finds its place again at each reply. The price: replies are now copied, as PostgreSQL's are.

## Smaller choices

- The id is keyed with and without `--name-statements`. With a plain hash for named ones, as routes have, setting the flag in an incident would have cut each statement off from its baseline.
- Connections share one copy of a prepared statement. 1,000 connections with a driver's 256 statements of 300 bytes would otherwise pass the framers' 64 MiB, and be evicted.
- PostgreSQL's prepared names are forgotten when the framer loses its place, since a name can be given again. No name is better than a wrong one.
- An exchange with several statements joins their shapes. Naming the first would blame `BEGIN`, or the cheap one of a batch.
- Served endpoints, called endpoints and statements have 2,048 places each. With one table, a crawler's calls would have turned its own endpoints into `OTHER`.

## Checks and cost

`lab/fuzz/statements_fuzzer.cc` quotes a secret in every way of each dialect and setting, beside quotes, backslashes and comment marks, and cuts the text anywhere. 884,000 inputs found no leak.

On a busy machine, in process CPU time, a shape takes 0.57 µs for an update of 58 bytes, 3.2 µs for an ORM's select of 283 bytes, and 130 µs for a bulk insert of 16 kB: about 10 ns a byte.
A prepared statement pays once. Nothing is tuned yet. The first thing to try is to remember the shapes of texts that recur, as unnamed statements with parameters do.

An outside check sent 589 statements through five drivers. No card number leaked, and nothing leaked by default. Names written as aliases or without quotes did, with `--name-statements`. It found three faults, all of MySQL:

| Fault | Cause | Now |
|---|---|---|
| The first statement inside TLS, or on an older connection, had no name | The framer knew the protocol only by a greeting or a first reply | Also by a whole statement, or the end of a login. A server that reads the header apart still misses an older connection's first |
| An error after 4,000 rows was no error at the server | MariaDB writes 112 KiB at once, and 64 are copied | A reply that was lost is searched for an error at its end |
| Go's execute and close were one unanswered call inside TLS | The close's frame comes before its write, and was applied to the call before | It is held until the write |
