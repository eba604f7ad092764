# Requests lacked the calls that a client's own thread made for them

**Found by** the outside check of the runtimes (`httpclient_loses_calls`, `kafka_batch_is_complete`).

| How it showed | Cause | Fix |
|---|---|---|
| With the JDK's HttpClient, nearly all requests lost their calls for seconds in each minute, and were `complete` | While calls are dealt, no helper is seen to get tasks. So each answer counted against dealing, which wore off | Only an answer that its own caller reads counts against it |
| A quarter of the requests that wrote to Kafka had no call, and were `complete` | A batch has one owner | A request with no call has `unclaimed_call` if a helper woke it after an answer, and others of its endpoint have had calls |

**Left open.** A batch is still in one graph only. Requests on an event loop or in Go that share a batch get no doubt from this rule.

**Tests.** `LeftOnAThread.ARequestThatSharesAnothersCallLacksIt`, `LeftOnAThread.AClientsOwnLoopIsNotForgotten`.
