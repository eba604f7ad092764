# `otlp` ignored a `Retry-After` of a day

**Found by** the outside check of the readers: five posts in 4 s despite `Retry-After: 86400`.

**Cause.** The seconds were parsed into 16 bits, and what did not fit counted as no header.

**Fix.** 32 bits. It cost nothing.

**Test.** `tests/known/readers/long_retry_after.py`.
