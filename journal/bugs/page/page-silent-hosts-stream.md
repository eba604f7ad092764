# Fleet counted silent hosts as streaming

**Found by** the outside check of the page.

**How it showed.** Hosts that had sent nothing for 60 s were streaming, with a rate.

**Cause.** It counted open streams.

**Fix.** A host that has been silent for 3 s does not count, and sends 0. It cost nothing.

**Test.** `tests/known/page/silent_hosts_stream.py`.
