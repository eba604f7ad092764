"""Servers that use OpenSSL in each known way, and their client. /users gets a 503.

usage: tls_servers.py threads|asyncio|anyio PORT, or tls_servers.py client PORT..
"""

import socket
import ssl
import sys
import threading

CONNECTIONS, ROUNDS = 4, 5
PEM = "key.pem"
MAKE_PEM = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=lab -keyout {PEM} -out {PEM}"
BODY = 40_000  # Of three records, each of which Python writes with a call of its own.
# It copies its input as `git add` reads a file.
MAPPED_COPY = (
    "import mmap, sys; sys.stdout.buffer.write(mmap.mmap(0, 0, mmap.MAP_PRIVATE, mmap.PROT_READ))"
)
NODE = f"""
    const pem = require('fs').readFileSync('{PEM}');
    require('https').createServer({{key: pem, cert: pem}}, (request, reply) => {{
      reply.statusCode = request.url == '/users' ? 503 : 200;
      setTimeout(() => reply.end('x'.repeat({BODY - 1}) + '!'), 2);
    }}).listen(process.argv[1], '127.0.0.1').keepAliveTimeout = 0;
    setInterval(() => {{}}, 200);"""


def reply_to(request):
    status = 503 if b"/users" in request else 200
    return b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s!" % (status, BODY, b"x" * (BODY - 1))


def server_context():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(PEM)
    return context


def serve_by_threads(port):
    def serve(plain):
        with context.wrap_socket(plain, server_side=True) as link:
            while request := link.recv(999):
                link.sendall(reply_to(request))

    context, listener = server_context(), socket.create_server(("127.0.0.1", port))
    listener.settimeout(0.2)  # An idle process is not noticed.
    while True:
        try:
            threading.Thread(target=serve, args=listener.accept()[:1]).start()
        except TimeoutError:
            pass


def serve_by_asyncio(port):
    import asyncio

    async def serve(reader, writer):
        while request := await reader.read(999):
            await asyncio.sleep(0.002)
            writer.write(reply_to(request))
        writer.close()

    async def main():
        await asyncio.start_server(serve, "127.0.0.1", port, ssl=server_context())
        while True:
            await asyncio.sleep(0.2)

    asyncio.run(main())


def serve_by_anyio(port):
    """It reads all its sockets, and polls again before it hands OpenSSL the bytes."""
    import anyio.streams.tls

    async def serve(link):
        async for request in link:
            await link.send(reply_to(request))

    async def main():
        plain = await anyio.create_tcp_listener(local_host="127.0.0.1", local_port=port)
        await anyio.streams.tls.TLSListener(plain, server_context(), False).serve(serve)

    anyio.run(main)


def call(*ports):
    """Requests of one size overlap. The second set of sessions gets the memory of the first."""
    for version in ssl.TLSVersion.TLSv1_3, ssl.TLSVersion.TLSv1_2:
        context = ssl._create_unverified_context()
        context.maximum_version = version
        for port in ports:
            plain = [socket.create_connection(("127.0.0.1", port)) for _ in range(CONNECTIONS)]
            links = [context.wrap_socket(one) for one in plain]
            for _ in range(ROUNDS):
                for link in links:
                    path = b"/users" if is_bad(link.getsockname()[1]) else b"/items"
                    link.sendall(b"GET %s HTTP/1.1\r\nHost: a\r\n\r\n" % path)
                for link in links:
                    while not link.recv(BODY).endswith(b"!"):
                        pass
            for link in links:
                link.close()


def is_bad(clients_port):
    return clients_port % 4 < 2


def check(requests, port):
    """Each request of `call` is there once, with its own connection's endpoint and status."""
    hops = [hop for one in requests for hop in one["hops"] if hop["server"] == f"127.0.0.1:{port}"]
    assert len(hops) == 2 * CONNECTIONS * ROUNDS, (port, len(hops))
    for hop in hops:
        bad = is_bad(int(hop["client"].rpartition(":")[2]))
        assert hop.get("endpoint") == ("GET /users" if bad else "GET /items"), hop
        assert hop.get("failed", False) == bad, hop


if __name__ == "__main__":
    roles = {
        "threads": serve_by_threads,
        "asyncio": serve_by_asyncio,
        "anyio": serve_by_anyio,
        "client": call,
    }
    roles[sys.argv[1]](*map(int, sys.argv[2:]))
