# Plain requests with the sizes of a TLS handshake vanished

**Found by** an audit of older reports: with requests of 300 and 80 bytes and a reply of 900, 20 of 60 were listed.

**Cause.** The slicer goes by sizes until a frame tells otherwise, and an unknown protocol had none.

**Fix.** If a server's first bytes are of no known protocol, the collector sends one frame with no flags.

**Cost.** One event at each end of such a connection. With `--kernel-only` the sizes are all that there is.

**Tests.** `test_an_unknown_protocol_is_told_to_be_no_tls`, `Guesses.TheSizesOfAHandshakeDoNotMakeOne`, `graphs/sizes_of_a_handshake`.
