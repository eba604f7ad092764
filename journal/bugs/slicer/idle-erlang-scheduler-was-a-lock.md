# A slow consumer behind RabbitMQ was a lock in the broker

**Found by** the outside check of runtimes. A worker's job went from 1 to 25 ms. The broker got 36 to 81% of the rise, and the worker under 7%.

**Cause.** Two faults. An idle Erlang scheduler sleeps on the value -1, whose top bit made it a lock. And a poller's wake was matched only with the last arrival of what another thread then read, while an AMQP message comes in three pieces.

**Fix.** That value is no lock on a word of one thread's, if the wait has a time limit or is in Erlang's function. The first arrival of a read may be what woke the poller too.

**Cost.** A lone, timed waiter for musl's read-write lock has a `wait`, not a `lock`.

**Tests.** `FollowTest.ABrokersWriteLeadsPastItsIdleSchedulerToAMessageInPieces`, and `slow_consumer_blames_rabbit` in `tests/live/verdicts`.
