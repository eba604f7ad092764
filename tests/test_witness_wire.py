"""The witness's own client of `query.ask`."""

import io

from lab.witness import wire


def test_a_page_is_read_whatever_the_clusters_id():
    for byte in range(256):
        head = b"\x08\x01\x1a\x02on\x41\x00" + bytes([byte]) * 7 + b"\x4a\x03a:1"
        frame = bytes([1, 1, 0, len(head)]) + head + b"\0lines"
        assert wire._decode(io.BytesIO(frame)) == wire.Page(wire.OK, b"", b"on", b"lines")
