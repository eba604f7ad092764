# An asyncio task's calls were proven to be a later request's

**Found by** the outside check of the graphs and that of the collector, in 0.4.0.

**How it showed.** Under uvicorn, 49 to 78 links went to the next connection with the same descriptor. A task that a `Protocol` left behind gave its call to the next request on its connection.

**Cause.** A closed transport keeps its number. And any task with the connection among its arguments passed for the one that serves it.

**Fix.** The walk stops at a transport that is closing. Only a task that has the `StreamReader`, or the object of uvicorn, aiohttp or Sanic, is proof. Sanic was not tried. Other tasks give `inferred` links, which are `ambiguous` if the connection had an earlier request and the loop slept before the first call. So servers with a `Protocol` of their own lose their proofs.

Still open: a task that leads to no connection gives its call to the only request in hand, as `inferred` and with no doubt.

**Test.** `test_only_the_task_that_serves_an_open_connection_is_proof`.
