"""A rare asyncio endpoint makes a blocking call on a kept connection, and a common one makes none.

No callee may count as a request. CONTROL=1: only the rare one is asked.
"""

import json
import subprocess
import sys
import time

from tests.live.support.script import CONTROL, STITCH, verdict
from tests.live.support.verdicts import run

STORE = r"""
import socket, time
peer = socket.create_server(("127.0.0.1", 24002)).accept()[0]
while peer.recv(999):
    time.sleep(0.001); peer.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
"""
FRONT = r"""
import asyncio, socket
store = socket.create_connection(("127.0.0.1", 24002), 5)
async def serve(reader, writer):
    while True:
        if b"/bad" in await reader.readuntil(b"\r\n\r\n"):
            store.send(b"GET /q HTTP/1.1\r\nHost: a\r\n\r\n"); store.recv(999)
        else: await asyncio.sleep(0.005)
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
async def main(): await (await asyncio.start_server(serve, "127.0.0.1", 24000)).serve_forever()
asyncio.run(main())
"""


def main(case):
    case.trace("store-1", [sys.executable, "-c", STORE])
    time.sleep(2)
    case.trace("front-1", [sys.executable, "-c", FRONT], 24000)
    case.drive(24000, lambda _: {"/item": 60 * (not CONTROL), "/bad": 1.5}, calm=12, slow=10)
    case.why()
    listed = subprocess.check_output([STITCH, "requests", "--input=recordings", "--json"])
    endpoints = [json.loads(line).get("endpoint") for line in listed.splitlines()]
    invented, made = endpoints.count("GET /q"), endpoints.count("GET /bad")
    verdict(invented < 3, f"{invented} of {made} callees are requests")


run(main)
