# A slow upload was blamed on the back end, or on a thread that does not exist

**Found by** the outside check of verdicts.

**How it showed.** nginx's clients sent each body 60 ms after its headers. `why` said "waiting for input from" the back end, which had not been asked yet, or "waiting for another thread".

**Cause.** A loop's wait was put down to the last input of the turn in which it went on. Nothing asked whether the request itself had arrived whole.

**Fix.** If the next read on the request's own socket is of the request's bytes, the time until they arrived is `network`, with the reason "a client that is slow to send its request". Only the time
after that is the loop's. A traced client's trail replaces it, as for any input.

**Cost.** A new stored value of `reason`.

**Tests.** `SlowClient.AWaitForTheRestOfTheRequestIsTheNetworks`, `SlowClient.ALoopIsToBlameOnlyOnceTheRequestIsWhole`, and `verdicts/slow_clients`.

**The first fix blamed fast clients,** an outside check found. It went by the last arrival, which a stalled server causes itself by making room or by writing `100 Continue`. Now only the time until the socket first
became readable counts, and none if the server wrote meanwhile. A timer's ticks also cut the wait into sleeps, which are now taken together.
