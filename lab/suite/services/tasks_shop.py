"""Makes up to three calls for each request of alike.js, in all the ways that tasks are joined.

`server` is uvicorn, starlette, aiohttp, streams or gevent, `loop` is asyncio or uvloop, and
`client` is streams, httpx, aiohttp, or a pool: threads or anyio. It needs nothing of the lab, so
any Python can run it. With `job_ms`, a task makes like calls for no request.
"""

import asyncio
import importlib
import json
import random
import sys
from collections.abc import Callable, Coroutine
from typing import Any

CONFIG = json.loads(sys.argv[1])
HOST, PORT = "127.0.0.1", int(CONFIG["listen"].split(":")[1])
STORE = HOST, int(CONFIG["peer"].split(":")[1])
BODY = b"ok$"
dice = random.Random(CONFIG["seed"])
idle: list[Any] = []
shared: dict[str, Any] = {}
load = importlib.import_module


def question(request: str) -> bytes:
    return f"GET /stock HTTP/1.1\r\nhost: store\r\nlab: {request}\r\n\r\n".encode()


def call_and_block(request: str) -> None:
    try:
        connection = idle.pop()
    except IndexError:
        connection = load("socket").create_connection(STORE)
    connection.sendall(question(request))
    while not connection.recv(4096).endswith(BODY):
        pass
    idle.append(connection)


async def call(request: str) -> None:
    if CONFIG["client"] == "threads":
        return await asyncio.to_thread(call_and_block, request)
    if CONFIG["client"] == "anyio":
        await load("anyio.to_thread").run_sync(call_and_block, request)
        return None
    if CONFIG["client"] == "streams":
        reader, writer = idle.pop() if idle else await asyncio.open_connection(*STORE)
        writer.write(question(request))
        await reader.readuntil(BODY)
        return idle.append((reader, writer))
    if "client" not in shared:
        library = load(CONFIG["client"])
        shared["client"] = (getattr(library, "AsyncClient", None) or library.ClientSession)()
    answer = await shared["client"].get(f"http://{CONFIG['peer']}/stock", headers={"lab": request})
    if CONFIG["client"] == "aiohttp":
        await answer.read()


async def poll() -> None:
    while True:
        await asyncio.sleep(CONFIG["job_ms"] / 1000)
        await call("0" * 8)


async def handle(request: str) -> None:
    if CONFIG["job_ms"] and "job" not in shared:
        shared["job"] = asyncio.create_task(poll())
    style, calls = dice.randrange(6), [call(request) for _ in range(dice.randrange(4))]
    if style == 0:
        await asyncio.gather(*calls)
    elif style == 1:
        await asyncio.gather(*(asyncio.wait_for(asyncio.shield(one), 60) for one in calls))
    elif style == 2:
        async with asyncio.TaskGroup() as group:
            for one in calls:
                group.create_task(one)
    for one in calls if style > 2 else []:
        if style == 3:
            await asyncio.sleep(dice.random() / 100)
        places = asyncio.Semaphore(3)
        async with shared.setdefault("places", places) if style == 4 else places:
            await one


async def asgi(scope: Any, _: object, send: Callable[[object], Coroutine[Any, Any, None]]) -> None:
    await handle(dict(scope["headers"])[b"lab"].decode())
    headers = [(b"content-length", b"3")]
    await send({"type": "http.response.start", "status": 200, "headers": headers})
    await send({"type": "http.response.body", "body": BODY})


def uvicorn(application: object = asgi) -> None:
    options = {"lifespan": "off", "log_level": "error", "timeout_keep_alive": 60}
    load("uvicorn").run(application, port=PORT, loop=CONFIG["loop"], **options)


def starlette() -> None:
    """Its middleware runs the handler in another task."""

    async def page(request: Any) -> object:
        await handle(request.headers["lab"])
        return load("starlette.responses").Response(BODY)

    routes = [load("starlette.routing").Route("/{any:path}", page)]
    application = load("starlette.applications").Starlette(routes=routes)
    layer = load("starlette.middleware.base").BaseHTTPMiddleware
    application.add_middleware(layer, dispatch=lambda request, go_on: go_on(request))
    uvicorn(application)


def aiohttp() -> None:
    web = load("aiohttp.web")

    async def page(request: Any) -> object:
        await handle(request.headers["lab"])
        return web.Response(body=BODY)

    application = web.Application()
    application.router.add_get("/{any:.*}", page)
    loop = load(CONFIG["loop"]).new_event_loop()
    web.run_app(application, host=HOST, port=PORT, print=None, access_log=None, loop=loop)


def streams() -> None:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while head := await reader.read(4096):
            await handle(head.decode().partition("lab: ")[2].split()[0])
            writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\n" + BODY)

    loop = load(CONFIG["loop"]).new_event_loop()
    shared["server"] = loop.run_until_complete(asyncio.start_server(serve, HOST, PORT))
    loop.run_forever()


def gevent() -> None:
    library = load("gevent")

    def ask(request: str) -> None:
        connection = idle.pop() if idle else load("gevent.socket").create_connection(STORE)
        connection.sendall(question(request))
        while not connection.recv(4096).endswith(BODY):
            pass
        idle.append(connection)

    def delegate(request: str) -> None:
        library.spawn(ask, request).join()

    def page(variables: dict[str, str], start: Callable[..., None]) -> list[bytes]:
        style, requests = dice.randrange(3), [variables["HTTP_LAB"]] * dice.randrange(4)
        if style < 2:
            library.joinall([library.spawn((ask, delegate)[style], one) for one in requests])
        for request in requests if style == 2 else []:
            library.sleep(dice.random() / 100)
            ask(request)
        start("200 OK", [])
        return [BODY]

    load("gevent.pywsgi").WSGIServer((HOST, PORT), page, log=None).serve_forever()


if __name__ == "__main__":
    globals()[CONFIG["server"]]()
