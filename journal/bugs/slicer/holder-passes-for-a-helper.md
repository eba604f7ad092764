# A lock's holder passes for the waiter's helper

**Found by** a search for why `test_card_numbers_are_in_no_batch_spool_or_result` once found no lock's name in its answers.

**How it shows.** On a busy machine, 5 of 192 recordings of that test's Python program had a request that waited 0.1 s in `flock` and was told as the holder's `sleep`.
The holder was listed among the request's threads, no lock was named, and no doubt said so. The test needs one of two such requests, so it fails only if both go wrong. That was not seen again.

**Cause.** In the recording that was read, the server wakes the holder just after it has read its request, to pass on the interpreter's lock. Python does that by a condition, as a pool gives out a task. Later the holder wakes the server, as a helper does when it is done.

**State.** Open in the slicer: `Holders.AlsoIfItsWaiterHasJustWokenTheHolder` is expected to fail, and passes without that wake.
The test of privacy has a third lock, whose holder is another process. Its assertions are unchanged.

**Wrong guess.** That a starved collector misses the file's name. Eight runs with the collector frozen throughout passed.
