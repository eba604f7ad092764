# An unread request was blamed on another service with the same port

**Found by** the outside check of the clients, in work that was not yet released.

**How it showed.** Two services on one node listened on port 8080 at different addresses. One was stuck on a lock, and `why` said that its caller made "0.59 calls to thumbnails a request". It never called that.

**Cause.** A socket that is not yet accepted has no process, so its readers were guessed from other connections, by port alone.

**Fix.** By address and port. Our first fix fell back on the port alone for an address that had had no connection, and the check of it blamed a healthy neighbour that way. If the readers are of several tiers even so, as on loopback in two namespaces, none is named.

**Cost.** In those cases the caller is left waiting with no known cause, as in 0.2.0.

**Test.** `UnreadTest.AnotherServiceWithThatPortIsNotItsReader`.
