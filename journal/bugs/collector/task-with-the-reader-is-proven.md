# A task that had a connection's reader passed for its server

**Found by** the outside check of the collector's fixes (`asyncio_task_has_the_reader`). The generated plans found the second and third cases.

**How it showed.** Calls were `proven` to belong to the connection's next request: over 1,000 in 2,200 requests.

**Cause.** The collector names a connection, and the slicer takes its latest request. Three kinds of task are not at that request.

| Task | Fix |
|---|---|
| One that was given the `StreamReader`, or aiohttp's or Sanic's protocol | The protocol's own field must name the task |
| The serving task, which goes on after its reply while the loop reads the next request | The reader's buffer, or aiohttp's list of messages, must be empty |
| A virtual thread that goes on after its reply, while another reads the next request | It must be the last that read the connection |

Any other task is only a spawner, which proves nothing.

**Cost.** Up to three more steps of the walk for each call, not measured. A handler that calls while a part of its request is unread, or that a plain callback starts, gets `inferred` links. Sanic was not run.

**Tests.** `tests/collector/test_tasks.py`, and the corpus's `plan_virtual_threads_goes_on` for what the slicer makes of it.
