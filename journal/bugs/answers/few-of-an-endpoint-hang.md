# Hung requests that were under 1% of their own endpoint were calm

**Found by** a check of the list of mended bugs.

**How it showed.** Eight requests hung on a mutex for good, beside 300 a second to the same endpoint. `why` said "no rise beyond noise" with a note, and no alert fired. Every service with one endpoint had this: GraphQL, protocols with no frames, and `--kernel-only`.

**Cause.** A hang had to move the percentile of its tier or endpoint.

**Fix.** Five or more requests are a hang once they have waited 5 s, and ten times as long as the baseline's slowest. They are explained at p100. On a live cluster, any hang now goes before a rise that has ended.

**Cost.** A new burst of five long requests, such as exports, is a hang while it lasts. It already was if it had its own endpoint. Up to four stay a note.

**Tests.** `Why.NamesSeveralHungRequestsThatMoveNoPercentile`, `verdicts/few_of_an_endpoint_hang`.
