# A one-off export that had not sent its range exited with 0

**Found by** the outside check of the readers.

**How it showed.** Stopped while its receiver was down, `otlp` had sent 0 of 310 requests. With a late host it stopped at the seal, with no word.

**Cause.** The exit code looked only at rejected spans.

**Fix.** It waits up to 10 s for the end of `--range` to become final. What is then unsent is logged, and the exit code is 1.

**Cost.** A range that ends now takes a second or two longer.

**Test.** `Export.WaitsALittleForTheSealAndIsNotWholeWithoutIt`.

The check of this fix found two more ways: the range was first cut to the newest result, and a follower only logged what had expired while it waited. Both have tests beside that one.
