"""A POST on a new TLS 1.3 connection is `complete` with 1 ms, no status and no call. It took 300
ms.

The client sends its request right behind the handshake's last message, as clients do. The body
takes the server more than one read, and it writes its session tickets in between. TLS is read here.
CONTROL=1: the client pauses for 50 ms after the handshake. Needs uvicorn, nginx and openssl.
"""

import socket
import ssl
import time
from collections import Counter

from tests.live.support.recorded import (
    CONTROL,
    certificate,
    curl,
    finish,
    host,
    line,
    need,
    nginx,
    verdict,
    write,
)

write(
    "app.py",
    """
import asyncio
async def app(scope, receive, send):
    if scope["type"] != "http":
        return
    while (await receive()).get("more_body"):
        pass
    upload = scope["method"] == "POST"
    if upload:
        await asyncio.sleep(0.3)
        reader, writer = await asyncio.open_connection("127.0.0.1", 9000)
        writer.write(b"GET /files HTTP/1.0\\r\\n\\r\\n")
        await reader.read()
        writer.close()
    await send({"type": "http.response.start", "status": 500 if upload else 200})
    await send({"type": "http.response.body"})
""",
)
certificate()
host("store", nginx("server { listen 127.0.0.1:9000; return 200 ok; }"), 9000)
tls = ["--ssl-keyfile=k.pem", "--ssl-certfile=c.pem"]
host("api", ["uvicorn", "--port=8001", "--log-level=critical", *tls, "app:app"], 8001)
for _ in range(10):  # The process gets its probes.
    need(curl("https://127.0.0.1:8001/health") == (200, 0), "the server does not work")
    time.sleep(0.3)
context = ssl._create_unverified_context()


def upload(size):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = context.wrap_bio(incoming, outgoing)
    link = socket.create_connection(("127.0.0.1", 8001), 10)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def pump(step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                link.sendall(outgoing.read())
                incoming.write(link.recv(65536))

    pump(session.do_handshake)
    if CONTROL:
        link.sendall(outgoing.read())
        time.sleep(0.05)
    session.write(
        f"POST /files HTTP/1.1\r\nHost: a\r\nContent-Length: {size}\r\n\r\n".encode() + b"x" * size
    )
    need(pump(session.read).startswith(b"HTTP/1.1 500"), "no 500")
    link.close()


COUNT = 40
for _ in range(COUNT):
    upload(300_000)
uploads = [r for r in finish() if r.get("endpoint") == "POST /files"]
need(len(uploads) >= COUNT // 2, f"{len(uploads)} uploads were listed")
wrong = [
    r for r in uploads if r["latency_ns"] < 300e6 or not r.get("failed") or len(r["hops"]) != 2
]
for request in wrong[-2:]:
    print(line(request))
kinds = Counter(r["certainty"] for r in wrong)
verdict(
    kinds["complete"] + kinds["likely"] == 0,
    f"{COUNT} failed requests of over 300 ms, each with its call",
    f"{len(wrong)} of {len(uploads)} are wrong: {dict(kinds)}",
)
