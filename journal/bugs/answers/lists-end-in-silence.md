# While all hosts were late, lists ended early with no note

Found by the outside check of the readers. `requests` listed 176 of 771 requests, each final, and `--failed` said that none matched.

**Cause.** A range was cut to the newest result, and only `why` asked whether that was old.

**Fix.** Requests, windows, blame and stacks get their range from one function, which notes both old results and late hosts.

**Cost.** One more read of a window's head for a provisional range.

**Test.** `Lists.SayThatResultsEndBeforeTheirRange`.

The API also dropped the note of a single request whose window was sealed without a host (`Routes.ARequestComesWithItsNote`).
