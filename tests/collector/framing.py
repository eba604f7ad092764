"""Reads the frames of one end of a connection out of a trace."""

import collections
import contextlib
import socket

BEGINS, ENDS, RESET, CONTROL, GOODBYE, LOST, IN_TLS, MORE = (1 << bit for bit in range(8))
FRAMINGS = ["unknown", "http1", "redis", "postgres", "http2", "push", "mongo", "kafka"]
FRAMINGS += ["dns", "mysql", "fastcgi", "memcached"]
STATUSES = ["unknown", "ok", "client_error", "failed"]

Frame = collections.namedtuple("Frame", "op position stream bits framing status")


class Frames:
    def __init__(self, trace, end):
        self.trace, self.end = trace, end
        self.all = [
            Frame(
                *(e[field] for field in ("op", "position", "value", "bits")),
                FRAMINGS[e["detail"] & 31],
                STATUSES[e["detail"] >> 8 & 3],
            )
            for e in trace.find(type="frame", object=end)
        ]

    @classmethod
    def of_servers(cls, trace):
        ends = [o for o in trace.objects if o["kind"] in ("tcp", "unix") and o["accepted"]]
        return [frames for end in ends if (frames := cls(trace, end)).all]

    @classmethod
    def of_only_connection(cls, trace):
        """The client's and the server's."""
        (server,) = cls.of_servers(trace)
        key = server.end["key"]
        (client,) = [o for o in trace.objects if o["key"] == key and not o["accepted"]]
        return cls(trace, client), server

    def having(self, bits, op=None):
        return [f for f in self.all if f.bits & bits and op in (None, f.op)]

    def streams(self, op, bits):
        return sorted(f.stream for f in self.having(bits, op))

    def places(self, op, bits):
        return [(f.stream, f.position) for f in self.having(bits, op)]

    def statuses(self):
        return collections.Counter(f.status for f in self.having(ENDS, "write"))

    def notes(self, kind):
        named = [
            self.trace.ids[e["position"]] for e in self.trace.find(type="note", object=self.end)
        ]
        return [note for note in named if note["kind"] == kind]

    def endpoints(self):
        return collections.Counter(note["label"] for note in self.notes("endpoint"))


@contextlib.contextmanager
def connected():
    """A client's and a server's socket."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_connection(listener.getsockname()) as client:
            with listener.accept()[0] as server:
                yield client, server
