"""Clients of HTTP/1.1 and HTTP/2 that leave every write and every close to their caller."""

import socket
import ssl
import struct
import time
from contextlib import suppress


class Link:
    """`tls` is None, "TLSv1_2" or "TLSv1_3". The handshake's end is sent with the first request."""

    splits = False  # Whether the next write pauses after its first bytes.

    def __init__(self, port, tls, protocol):
        self.socket = socket.create_connection(("127.0.0.1", port), 10)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.port, self.session, self.unread = self.socket.getsockname()[1], None, b""
        if tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            context.maximum_version = ssl.TLSVersion[tls]
            context.set_alpn_protocols([protocol])
            self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
            self.session = context.wrap_bio(self.incoming, self.outgoing)
            self._pump(self.session.do_handshake)

    def _pump(self, step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                if self.outgoing.pending:
                    self.socket.sendall(self.outgoing.read())
                self.incoming.write(self._more(self.socket.recv(65536)))

    @staticmethod
    def _more(got):
        if not got:
            raise EOFError
        return got

    def send(self, data):
        if self.session:
            self.session.write(data)
            data = self.outgoing.read()
        if self.splits:
            self.socket.sendall(data[:100])
            time.sleep(0.01)
            self.splits, data = False, data[100:]
        self.socket.sendall(data)

    def _fill(self):
        got = (
            self._pump(lambda: self.session.read(65536))
            if self.session
            else self.socket.recv(65536)
        )
        self.unread += self._more(got)

    def take(self, size):
        while len(self.unread) < size:
            self._fill()
        taken, self.unread = self.unread[:size], self.unread[size:]
        return taken

    def take_through(self, end):
        while end not in self.unread:
            self._fill()
        return self.take(self.unread.index(end) + len(end))

    def close(self, how):
        """That is "closes", "says_goodbye" or "resets"."""
        if how == "resets":
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        elif how == "says_goodbye" and self.session:
            with suppress(OSError):
                self.session.unwrap()
            with suppress(OSError):
                self.socket.sendall(self.outgoing.read())
        self.socket.close()


class Http1(Link):
    def __init__(self, port, tls):
        super().__init__(port, tls, "http/1.1")

    def ask(self, path, fields, body, withheld=0):
        """It declares `withheld` more bytes than it sends."""
        fields = {"host": "a", "content-length": len(body) + withheld, **fields}
        lines = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
        self.send(f"POST {path} HTTP/1.1\r\n{lines}\r\n".encode() + body)

    def read_head(self):
        head = self.take_through(b"\r\n\r\n").lower()
        self.length = int(head.partition(b"content-length:")[2].split()[0])

    def read_body(self):
        return len(self.take(self.length))

    def cancel(self):
        """Only the close can."""


class Http2(Link):
    DATA, HEADERS, RESET, SETTINGS, WINDOW = 0, 1, 3, 4, 8
    END_STREAM, END_HEADERS, CANCEL = 1, 4, 8
    LONGEST_FRAME = 1 << 14

    def __init__(self, port, tls):
        super().__init__(port, tls, "h2")
        self.stream, self.scheme = -1, "https" if tls else "http"

    @staticmethod
    def _frame(kind, flags, stream, payload=b""):
        return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload

    @staticmethod
    def _string(text):
        size, prefix = len(text), b""
        if size >= 127:
            size, prefix = size - 127, b"\x7f"
            while size >= 128:
                size, prefix = size >> 7, prefix + bytes([size & 127 | 128])
        return prefix + bytes([size]) + text.encode()

    def ask(self, path, fields, body, withheld=0):
        """A connection's bodies must fit into the first window, of 64 KiB."""
        self.stream, self.ended, self.got, data = self.stream + 2, False, 0, b""
        if self.stream == 1:
            data = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + self._frame(self.SETTINGS, 0, 0)
        start = {":method": "POST", ":scheme": self.scheme, ":authority": "a", ":path": path}
        block = b"".join(
            b"\0" + self._string(name) + self._string(value)
            for name, value in (start | fields).items()
        )
        data += self._frame(self.HEADERS, self.END_HEADERS, self.stream, block)
        for at in range(0, len(body), self.LONGEST_FRAME):
            data += self._frame(self.DATA, 0, self.stream, body[at : at + self.LONGEST_FRAME])
        self.send(data if withheld else data + self._frame(self.DATA, self.END_STREAM, self.stream))

    def _read_frame(self):
        size, (kind, flags, stream) = self.take(3), struct.unpack(">BBI", self.take(6))
        payload = self.take(int.from_bytes(size, "big"))
        if kind == self.SETTINGS and not flags:
            self.send(self._frame(self.SETTINGS, 1, 0))
        if stream != self.stream:
            return None
        if kind == self.RESET:
            raise EOFError
        self.got += len(payload) * (kind == self.DATA)
        self.ended |= kind in (self.DATA, self.HEADERS) and bool(flags & self.END_STREAM)
        return kind

    def read_head(self):
        while self._read_frame() != self.HEADERS:
            pass

    def read_body(self):
        while not self.ended:
            self._read_frame()
        return self.got

    def cancel(self):
        self.send(self._frame(self.RESET, 0, self.stream, self.CANCEL.to_bytes(4, "big")))
