# A quick download on a closed connection got time on the network that never was

**Found by** the third outside check of clients' records: 2 of 24 downloads of about 4 ms were listed with 25 to 90 ms. It came with following a reply past its close.

**Cause.** The hook for acknowledgements is attached only once a write has left bytes unsent, which takes a while. If the socket's memory had a new user by then, its bytes were reported as sent just now.

**Fix.** They are reported as sent when the socket was last seen to have some.

**Cost.** Such a reply ends at its last write or close, and so may be too short by the time that the hook took.

**Test.** `graphs/quick_download`.
