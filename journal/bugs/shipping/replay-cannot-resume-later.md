# A killed `replay` could not go on after the silence limit

Found by the outside check of the collector. It was refused with "its times are sealed".

**Cause.** A run counted as resumed only while one of its streams was open.

**Fix.** A stream that was given up may be opened again, whatever is sealed.

**Cost.** None in speed or format.

**Test.** `test_a_killed_replay_goes_on_and_counts_once`.

**What is left.** An outside check resumed a shifted replay of a Go service with a long backlog, and got 5,860 requests for 3,147. The rest of a stream gets a new slicer. We guessed that it lacked only the definitions, which the first batch now brings: that gave the tiers back, but not the count. Requests that were open at the cut have lost their start, so their callees become roots.
