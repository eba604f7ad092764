"""Which request the collector names for a call of an asyncio task."""

import socket
import subprocess
import sys

from lab.rig.waiting import wait_until

TASK, SPAWNER = 4, 5
GET = b"GET / HTTP/1.1\r\n\r\n"
SERVER = """
import asyncio, sys
async def call(kind):
    reader, writer = await asyncio.open_connection("127.0.0.1", int(sys.argv[kind]))
    writer.write(b"GET / HTTP/1.1\\r\\n\\r\\n")
    writer.close()
async def side_job(reader, writer):
    await call(2)
async def serve(reader, writer):
    global arrived
    while line := await reader.readline():
        if line.startswith(b"PUT"):
            arrived = asyncio.Event()
            writer.close()
            await arrived.wait()
            await call(3)
            return arrived.clear()
        if line == b"\\r\\n":
            arrived.set()
            await call(4 if reader._buffer else 1)
            job = asyncio.create_task(side_job(reader, writer))
            while not job.done():
                await asyncio.sleep(0)
            writer.write(b"HTTP/1.1 204 OK\\r\\n\\r\\n")
async def main():
    global arrived
    arrived = asyncio.Event()
    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    print(server.sockets[0].getsockname()[1], flush=True)
    await server.serve_forever()
asyncio.run(main())
"""


def test_only_the_task_that_serves_an_open_connection_is_proof(record):
    backs = [socket.create_server(("127.0.0.1", 0), backlog=4096) for _ in range(4)]
    ports = [back.getsockname()[1] for back in backs]
    command = [sys.executable, "-c", SERVER, *map(str, ports)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
        try:
            address = "127.0.0.1", int(server.stdout.readline())
            with record("--pid", server.pid) as recorder:
                dump = [recorder.process.args[0], "dump", recorder.path]

                def is_learnt():
                    # The second connection gets the descriptor of the first. On the third, the
                    # loop has read a request that its task has yet to take.
                    for request in b"PUT / HTTP/1.1\r\n", GET, GET * 2:
                        with socket.create_connection(address) as client:
                            client.sendall(request)
                            client.recv(99)
                    text = subprocess.run(dump, capture_output=True, text=True).stdout
                    named = [line for line in text.splitlines() if line.startswith("serves")]
                    return len(named) > 40

                wait_until(is_learnt, "calls that are named", 60)
        finally:
            server.kill()
    witnesses = {port: set() for port in ports}
    for event in recorder.trace.find(type="serves"):
        witnesses[int(event["object"]["remote"].rpartition(":")[2])].add(event["bits"])
    assert list(witnesses.values()) == [{TASK}, {SPAWNER}, set(), {SPAWNER}]
