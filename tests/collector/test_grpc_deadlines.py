"""A cancelled stream is a failure only if its time was up."""

import os
import socket
import sys
import time

from test_names import ask, running


def frame(kind, flags, stream, payload):
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


def test_a_grpc_request_fails_if_it_is_cancelled_at_its_deadline_and_not_before(record):
    def head(stream, timeout):
        fields = {":method": "POST", ":path": "/shop.Orders/Get", "grpc-timeout": timeout}
        fields["content-type"] = "application/grpc"
        texts = [(name.encode(), value.encode()) for name, value in fields.items()]
        block = b"".join(bytes([0, len(a)]) + a + bytes([len(b)]) + b for a, b in texts)
        return frame(1, 4, stream, block) + frame(0, 1, stream, bytes(5))

    code = (
        "import socket; s = socket.create_server(('127.0.0.1', 0));"
        "print(s.getsockname()[1], flush=True); c = s.accept()[0]; c.recv(999);"
        "c.send(bytes([0, 0, 0, 4]) + bytes(5))\n"
        "while c.recv(999): c.send(bytes([0, 0, 8, 6]) + bytes(13))"
    )
    with running(os.curdir, sys.executable, "-c", code) as (server, port):
        recorder = record("--pid", server.pid)
        with socket.create_connection(("127.0.0.1", int(port))) as client:

            def send(frames):
                client.sendall(frames)
                client.recv(99)

            send(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b""))
            for stream, timeout in (1, "300m"), (3, "1H"):
                send(head(stream, timeout))
                time.sleep(0.3)
                send(frame(3, 0, stream, (8).to_bytes(4)))
        server.wait()
        recorder.finish()
    requests = ask(recorder.path, "requests")
    assert len(requests) == 2
    assert [one["id"] for one in ask(recorder.path, "requests", "--failed")] == [requests[0]["id"]]
