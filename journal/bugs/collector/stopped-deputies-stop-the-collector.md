# Stopped deputies stopped the collector, and killed ones left its stream open

**Found by** the outside check of the collector: with its deputies under SIGSTOP it sent nothing, and had not ended 45 s after SIGTERM.

**Cause.** When a clerk did not answer, the thread that drains the rings asked the chief for another, and waited without limit. At a stop, the thread that places probes was still waiting for a keeper. A killed chief threw an error past the place that closes the stream.

**Fix.** The chief gets 5 s. While it owes an answer, orders fail at once. A stopping collector ends all waits for keepers. It closes its stream before it reports a killed chief.

**Cost.** With stopped deputies, the collector stalls once for up to 5 s, and 2 s for each idle clerk. It then traces on without new names or probes.

**Test.** `test_a_collector_closes_its_stream_whatever_befalls_its_deputies`.
