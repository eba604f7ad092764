# The window in which a crashed collector's successor started lacked requests, and did not name the host

Found by an outside check of the records: 60 of 845 missing requests were in that window.

**Cause.** The absence ended before the successor's first window, though it had seen only a part of that.

**Fix.** The absence includes that window, unless no earlier one lacks the host: a stream that is given up and goes on at once has lost nothing.

**Cost.** One more window names the host after each return.

**Test.** `Absences.LieBetweenADeathAndItsSuccessorWhicheverOpensFirst`.
