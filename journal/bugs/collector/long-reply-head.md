# An HTTP/1 reply with a head of over 8 KiB ended at its first write

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** Replies of 1,200 ms were listed at 1 ms, as `complete`.

**Cause.** The kernel copied 8 KiB of a reply, so the framer lost its place. The slicer then guessed the end, with no doubt.

**Fix.** The kernel copies up to 64 KiB if the head does not end in the first excerpt. That costs a search for the blank line in replies of over 6 KiB. Any reply whose frames are lost while it is under way has `frames_lost`.

**Test.** `test_a_reply_with_a_long_head_keeps_its_frames` and `Lifetime.AReplyWhoseFramesAreLostIsInDoubt`.
