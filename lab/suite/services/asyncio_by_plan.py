"""Follows the plans of lab/suite/plans.py on Python's event loop.

`shares`: a request's tasks have its connection's reader, as the one that serves it has.
"""

import asyncio
import json
import random
import sys
from contextlib import suppress
from typing import Any, Coroutine

from lab.grade.truth import Json
from lab.suite.services.python_backends import Request, split_address
from lab.suite.services.python_work import Reply

CONFIG = json.loads(sys.argv[1])
STORE = split_address(CONFIG["stages"][0][0]["address"])
PATIENCE = CONFIG["patience_ms"] / 1000
Work = Coroutine[Any, Any, None]
idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
jobs: asyncio.Queue[Work] = asyncio.Queue(64)
tasks: set[asyncio.Task[None]] = set()
servers: list[object] = []


async def call(request: Request, patience: float | None = None) -> bool:
    reader, writer = idle.pop() if idle else await asyncio.open_connection(*STORE)
    writer.write(request.next_call().encode())
    try:
        await asyncio.wait_for(reader.readuntil(b"ok\n"), patience)
    except TimeoutError:
        writer.close()
        return False
    idle.append((reader, writer))
    return True


def start(work: Work) -> asyncio.Task[None]:
    tasks.add(task := asyncio.create_task(work))
    task.add_done_callback(tasks.discard)
    return task


async def follow(held: object, steps: list[Json], request: Request, reply: Reply) -> None:
    for step in steps:
        match step["do"]:
            case "call":
                await call(request)
            case "sleep":
                await asyncio.sleep(random.random() * CONFIG["sleep_ms"] / 1000)
            case "cancel":
                await call(request, PATIENCE)
            case "retry" if not await call(request, PATIENCE):
                await call(request)
            case "head":
                reply.begin()
            case "reply":
                reply.end()
            case "start":
                start(follow(held, step["steps"], request, reply))
            case "queue":
                await jobs.put(follow(held, step["steps"], request, reply))
            case "wait":
                task = start(follow(held, step["steps"], request, reply))
                await asyncio.wait([task], timeout=PATIENCE)


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    servers.append(asyncio.current_task())  # Or it is collected once its client has left.
    with suppress(ConnectionError):
        while head := await reader.read(4096):
            request = Request.parse(head)
            reply = Reply(CONFIG, request, writer.get_extra_info("peername"), writer.write)
            plan = CONFIG["plans"][request.id % len(CONFIG["plans"])]
            await follow(reader if CONFIG["shares"] else None, plan, request, reply)
    writer.close()


async def work() -> None:
    while True:
        await (await jobs.get())


async def main() -> None:
    for _ in range(CONFIG["takers"]):
        start(work())
    await (await asyncio.start_server(serve, *split_address(CONFIG["listen"]))).serve_forever()


asyncio.run(main())
