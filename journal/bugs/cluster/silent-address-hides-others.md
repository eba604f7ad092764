# A name's first silent address hid its others

Known from the check of our assumptions about Asio.

**Cause.** `async_connect` goes on only when an address refuses. One that drops packets took all 3 s, at every attempt.

**Fix.** Each address but the last gets an equal part of the first half of that time, and is then cancelled.

**Cost.** A slow first address is given up sooner than the call's own limit.

**Test.** `Network.PassesOverANamesSilentAddress`.
