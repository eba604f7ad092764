# An HTTPS reply with a length that broke off was a quick success

**Found by** an outside check of the protocols: 10 of 10 were `complete`, with 0 ms for 300.

**Cause.** No frame was expected to end such a reply, since a body that the kernel encrypts may pass no probe.

**Fix.** That is assumed only once `sendfile` or `splice` has written a part of it. All that goes through the library is counted, whoever encrypts it.

**Cost.** A server that writes a head through the library, and the body by plain `write` to kernel TLS, would have its last reply fail at the close. Kernel TLS is still tested on made-up events alone.

**Test.** `InMidReply.OneWithALengthBreaksOffInsideTlsUnlessItsBodyPassesNoProbe`.
