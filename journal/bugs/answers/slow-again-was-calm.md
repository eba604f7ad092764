# A few clients' stall turned calm once their first requests finished

**Found by** the outside check of connectors.

**How it showed.** Four clients' requests went from 10 ms to 25 s. `why` said `hang`, and then `calm` while the next four hung.

**Cause.** Four finished requests were too few for a rise, so their time became the baseline of the next four. While they hung, each had counted in every block that it lasted.

**Fix.** Requests that stalled all of their traffic for 5 s or more count that way once they have finished, too.

**Cost.** One such request of a lone, steady client is an incident, as it already was while it hung.

**Tests.** `Stalls.OfAFewClientsLastThoughTheirFirstRequestsFinish`, `verdicts/slow_again_is_calm`.
