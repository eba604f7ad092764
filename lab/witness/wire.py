"""A client of `query.ask`, from docs/formats, so that the checker chooses who serves each page."""

import io
import socket
import ssl
import struct
from dataclasses import dataclass

from lab.rig.relay import Address

_GREETING = b"stitch\n\x01"
_CALL, _REPLY = 0, 1
_VARINT, _FIXED64 = 0, 1
UNAVAILABLE, OK = 0, 1


@dataclass
class Page:
    status: int = UNAVAILABLE
    error: bytes = b""
    bookmark: bytes = b""  # Empty on the last page.
    lines: bytes = b""


def ask_page(address: Address, tls: ssl.SSLContext | None, parameters: dict[str, bytes]) -> Page:
    """Of the list of requests. No whole reply counts as `UNAVAILABLE`."""
    head = b"\x08\x01" + _field(2, b"requests")
    for name, value in parameters.items():
        head += _field(3, _field(1, name.encode()) + _field(2, value))
    call = bytes([_CALL, 1]) + _string(b"query.ask") + _string(head) + b"\0"
    try:
        with _connect(address, tls) as connection, connection.makefile("rb") as stream:
            connection.sendall(_GREETING + struct.pack("<I", len(call)) + call)
            _, size = struct.unpack("<8sI", stream.read(12))
            frame = stream.read(size)
    except (OSError, struct.error):
        return Page()
    return _decode(io.BytesIO(frame)) if len(frame) == size else Page()


def _connect(address: Address, tls: ssl.SSLContext | None) -> socket.socket:
    plain = socket.create_connection(address, timeout=5)
    return tls.wrap_socket(plain, server_hostname="stitcher.stitch.internal") if tls else plain


def _decode(frame: io.BytesIO) -> Page:
    kind, _ = frame.read(2)
    reason, head = _read_string(frame), io.BytesIO(_read_string(frame))
    if kind != _REPLY:
        return Page(error=reason)
    for _ in range(_read_varint(frame)):
        _read_varint(frame)
    status, texts = UNAVAILABLE, {}
    while tag := head.read(1):
        number, wire_type = divmod(tag[0], 8)
        if wire_type == _VARINT:
            value = _read_varint(head)
            status = value if number == 1 else status
        elif wire_type == _FIXED64:
            head.read(8)
        else:
            texts[number] = _read_string(head)
    return Page(status, texts.get(2, b""), texts.get(3, b""), frame.read())


def _field(number: int, content: bytes) -> bytes:
    return bytes([number << 3 | 2]) + _string(content)


def _string(content: bytes) -> bytes:
    size, prefix = len(content), b""
    while size >= 0x80:
        size, prefix = size >> 7, prefix + bytes([size & 0x7F | 0x80])
    return prefix + bytes([size]) + content


def _read_string(source: io.BytesIO) -> bytes:
    return source.read(_read_varint(source))


def _read_varint(source: io.BytesIO) -> int:
    (byte,) = source.read(1)
    return byte if byte < 0x80 else byte & 0x7F | _read_varint(source) << 7
