# An answer could be silently short, or lack its note, when the seal moved under it

**Found by** a review of the design. The list's case was known (K23), and the outside check of clients' records saw a final `profile` change with no note.

**Cause.** A question reads the extent once, and its later reads use the newest seal. Results that had expired or been thinned in between were left out without a word, and windows that had become final lacked their absent hosts. `profile` spoke of expired graphs only when none was left.

**Fix.** After an answer, the extent that its reads went by is compared with the one before. If some of the time that was asked for has gone, it is answered again, and has a note if that happens twice. A list takes its absent hosts from the later extent too.

**Cost.** A question about time that is just expiring can take twice as long.

**What remains.** Once graphs have expired, a `profile` still gives other gains, with a note, and a verdict has fewer clauses (K14).

**Tests.** `MovingExtent.*`.
