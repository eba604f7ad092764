"""A middle tier on Python's event loop, over HTTP back ends."""

import asyncio
import json
import sys
import time
from collections import defaultdict
from contextlib import suppress

from lab.suite.services.python_backends import Request, split_address
from lab.suite.services.python_work import write_truth

CONFIG = json.loads(sys.argv[1])
IDLE: defaultdict[str, list[tuple[asyncio.StreamReader, asyncio.StreamWriter]]] = defaultdict(list)


async def call(address: str, request: Request) -> None:
    idle = IDLE[address]
    reader, writer = idle.pop() if idle else await asyncio.open_connection(*split_address(address))
    writer.write(request.next_call().encode())
    await reader.readuntil(b"ok\n")
    idle.append((reader, writer))


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            request = Request.parse(await reader.readuntil(b"\r\n\r\n"))
            start = time.monotonic_ns()
            for stage in CONFIG["stages"]:
                await asyncio.gather(*(call(backend["address"], request) for backend in stage))
            request.log(request.hop, CONFIG["host"], writer.get_extra_info("peername"), start)
            write_truth(CONFIG, request)
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nok\n")


async def main() -> None:
    server = await asyncio.start_server(serve, *split_address(CONFIG["listen"]))
    await server.serve_forever()


asyncio.run(main())
