"""The servers of graphs/ways_of_closing. As a program: ROLE PORT, with TLS at the next port.

A request's path says how its server is to behave.
"""

import asyncio
import socket
import ssl
import sys
import threading
import time
from contextlib import suppress

WORK, PATIENCE, PAUSE = 0.15, 0.06, 0.03
HEAD = b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\n"
STORE_PORT = 8100
TRUSTING = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TRUSTING.check_hostname, TRUSTING.verify_mode = False, ssl.CERT_NONE


def dial(address, port, tls):
    link = socket.create_connection((address, port + tls))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return TRUSTING.wrap_socket(link) if tls else link


def request(*words):
    return f"GET /{'/'.join(map(str, words))} HTTP/1.1\r\nHost: {'x' * 60}\r\n\r\n".encode()


def words_of(text):
    return text.split()[1].decode().split("/")[1:]


def say_goodbye(link):
    link.setblocking(False)
    with suppress(OSError):
        link.unwrap()


def read_reply(link):
    """Whether it was whole."""
    got = b""
    while not got.endswith(b"body") and (more := link.recv(999)):
        got += more
    return got.endswith(b"body")


def app(link, ending):
    time.sleep(WORK)
    if ending != "hangs_up":
        link.sendall(HEAD + b"body")
    time.sleep(PAUSE if ending == "says_goodbye_late" else 0)
    if ending.startswith("says_goodbye"):
        say_goodbye(link)


def store(link, way):
    time.sleep(2 * WORK if way == "is_silent" else 0)
    link.sendall(HEAD + b"bo")
    if way == "breaks_off":
        return say_goodbye(link) if isinstance(link, ssl.SSLSocket) else None
    time.sleep(2 * WORK if way == "stalls" else 0)
    link.sendall(b"dy")
    return link.recv(1)


def front_reply(failed, status):
    """A caller that `copes` hides its call's failure from its own status."""
    code = 504 if failed and status != "copes" else 200
    return f"HTTP/1.1 {code} X\r\nContent-Length: 5\r\n\r\n{int(failed)}body".encode()


def threads(client, address, tls, callee, caller, status):
    with dial(address, STORE_PORT, int(tls)) as link:
        link.sendall(request(callee))
        link.settimeout(PATIENCE if callee != "answers" else 5)
        failed = False
        try:
            if caller == "reads":
                failed = not read_reply(link)
            else:
                link.settimeout(5)
                link.recv(12 if caller == "takes_a_line" else 999)
        except OSError:
            failed = True
        if caller == "goes_on":
            client.sendall(front_reply(failed, status))
        time.sleep(PAUSE if caller != "reads" else 0)
    if caller != "goes_on":
        client.sendall(front_reply(failed, status))


async def loop(asked, client):
    address, tls, callee, caller, status = words_of(await asked.read(999))
    context = TRUSTING if int(tls) else None
    reader, writer = await asyncio.open_connection(address, STORE_PORT + int(tls), ssl=context)
    writer.write(request(callee))
    failed = False
    try:
        if caller == "reads":
            await asyncio.wait_for(
                reader.readuntil(b"body"), 5 if callee == "answers" else PATIENCE
            )
        else:
            await reader.read(12 if caller == "takes_a_line" else 999)
    except (OSError, EOFError):
        failed = True
    if caller == "goes_on":
        client.write(front_reply(failed, status))
    await asyncio.sleep(PAUSE if caller != "reads" else 0)
    writer.transport.abort()
    await asyncio.sleep(0)
    if caller != "goes_on":
        client.write(front_reply(failed, status))
    await asked.read(1)
    client.close()


def serve(role, port, context):
    def talk(link):
        with suppress(OSError):
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            link = context.wrap_socket(link, server_side=True) if context else link
            role(link, *words_of(link.recv(999)))
        link.close()

    listener = socket.create_server(("", port))
    while True:
        threading.Thread(target=talk, args=[listener.accept()[0]]).start()


async def serve_on_a_loop(port):
    await (await asyncio.start_server(loop, "127.0.0.1", port)).serve_forever()


if __name__ == "__main__":
    if sys.argv[1] == "loop":
        asyncio.run(serve_on_a_loop(int(sys.argv[2])))
    secure = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    secure.load_cert_chain("cert.pem", "key.pem")
    chosen, first = {"app": app, "store": store, "threads": threads}[sys.argv[1]], int(sys.argv[2])
    threading.Thread(target=serve, args=[chosen, first + 1, secure]).start()
    serve(chosen, first, None)
