# A gRPC deadline moved a slow callee's time to timers

**Found by** the outside check of runtimes. With 30% of calls at 2 s and a deadline of 1 s, up to 44% of the rise went to the caller's timer. With grpcio's server, most of it went to that server's timer thread.

**Cause.** A path is walked back from the hop's end, and a deadline ends a hop apart from its work. The walk followed the cancellation to the caller, or began on the timer thread that wrote the status. In a Go caller, a call that was given up counted as awaited only if it was written after its goroutine slept.

**Fix.** `path/called_off.cc` says which hops were called off. No lead of theirs goes to their own connection. Their path begins on the worker that was woken first after the read and never went back to its feed, or else on the loop. That worker's sleep is not yet sampled, so it takes the stack of the last sleep that outlasted a request for the same endpoint. A goroutine's first wait after a call counts as for that call.

**Cost.** A pass over the host's threads for each such hop. The worker and its stack are inferred, so two requests read together can swap them. On a loop, nothing shows what a cancelled request awaited: it is a plain `wait` in the callee, or `sleep` if the server's own deadline came first.

**Tests.** `CalledOff.*`, `Tasks.ACallThatIsGivenUpWasAwaitedThoughItLeftBeforeItsCallerSlept`, and `grpc_deadline_blames_caller` and `python_grpc_blames_its_timer` in `tests/live/verdicts`.

**Wrong guess.** The right worker seemed to be enough, since a recording then named the handler. That was the luck of a few samples, and the live script named none.
