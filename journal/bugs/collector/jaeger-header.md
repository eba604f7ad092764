# Jaeger's header was ignored in HTTP/1

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** None of 1,200 links was proven, and over 700 were wrong.

**Cause.** A second list, of the headers' first letters, lacked `u`.

**Fix.** The letters are derived from the one list of headers. It cost nothing.

**Test.** `Http1.NotesEveryKindOfTraceId`.
