# A tier was called down while a late caller held back its requests

**Found by** a check of the fixes for stopped traffic.

**How it showed.** A traced host had called a server, and an untraced client used it from the same address. The host's collector paused, and `why` said of the server "it is down".

**Cause.** [Such requests are held back](held-requests-unnoted.md) until they are final. A silence was excused only if a host of the silent tier itself was late.

**Fix.** It is also excused if a host that called that tier in the two hours before turned late within 5 s of its start. The verdict then says that no request has been seen.

**Set aside.** Excusing it for any late host would hide each outage that comes with a dead machine. Counting the requests that are held back would be exact, but is a change of the summary's format.

**Cost.** If such a caller and all of the tier's traffic do end together, the tier is called down only once those windows are final. In that state `why` reads one more summary.

**Tests.** `Why.CallsNoTierDownWhoseRequestsALateCallerMayHoldBack`, and `readers/hidden_requests_look_stopped`.
