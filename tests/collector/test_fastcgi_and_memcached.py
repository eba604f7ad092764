"""Both ends tell the same edges, operations and statuses, and no key or value leaves the host."""

import struct

from framing import BEGINS, LOST, Frames, connected
from test_frames import exchange
from test_privacy import unpacked

SECRET = b"wilhelmina"


def ends_of(recorder):
    client, server = Frames.of_only_connection(recorder.trace)
    assert client.places("write", BEGINS) == server.places("read", BEGINS)
    assert not client.having(LOST) + server.having(LOST)
    assert SECRET not in unpacked(recorder.path.read_bytes())
    return server


def fastcgi(kind, content=b""):
    return struct.pack(">BBHHH", 1, kind, 1, len(content), 0) + content


def test_fastcgi(record):
    fields = {
        b"REQUEST_METHOD": b"GET",
        b"REQUEST_URI": b"/%b/orders/7?by=%b" % (SECRET, SECRET),
        b"HTTP_COOKIE": SECRET,
    }
    pairs = b"".join(bytes([len(key), len(value)]) + key + value for key, value in fields.items())
    request = fastcgi(1, b"\0\1\1" + bytes(5)) + fastcgi(4, pairs) + fastcgi(4) + fastcgi(5)
    body = fastcgi(6, SECRET * 6000) * 3 + fastcgi(3, bytes(8))
    with record() as recorder, connected() as (client, server):
        for head in b"A: b", b"Status: 404 No", b"Status: 500 Oh":
            exchange(client, server, request, fastcgi(6, head + b"\r\n\r\n") + body)
    server = ends_of(recorder)
    assert server.statuses() == {"ok": 1, "client_error": 1, "failed": 1}
    key = int(server.notes("endpoint")[0]["key"], 16)
    assert server.endpoints() == {f"GET /*/orders/* #{key:016x}": 3}


def test_memcached(record):
    with record() as recorder, connected() as (client, server):
        exchange(client, server, b"get %b\r\n" % SECRET, b"END\r\n")
        exchange(client, server, b"set a 0 0 10\r\n%b\r\n" % SECRET, b"SERVER_ERROR no memory\r\n")
        exchange(
            client, server, b"get a\r\n", b"VALUE a 0 90000\r\n%b\r\nEND\r\n" % (SECRET * 9000)
        )
    server = ends_of(recorder)
    assert server.statuses() == {"ok": 2, "failed": 1}
    assert server.endpoints() == {"get": 2, "set": 1}
