"""Sends datagrams between sockets of its own, and checks what is reported. Guests run it too."""

import socket
from typing import Any

QUESTION = b"\0\1\0\0\0\0\0\0\x104929173065528841\x0aWilhelmina\4test\0\0\1\0\1"
SERVFAIL = 2


def look_up() -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        for query in b"\0\7\1\0" + QUESTION, b"checkout.latency:12|ms":
            with socket.socket(type=socket.SOCK_DGRAM) as client:
                client.sendto(query, server.getsockname())
                server.sendto(query[:2] + b"\x81\x82" + query[4:], server.recvfrom(99)[1])
                client.recvmsg(99)


def check(trace: Any, name: str) -> None:
    query, reply = frames = trace.find(type="frame")
    assert [(frame["op"], frame["value"]) for frame in frames] == [("write", 8), ("read", 8)]
    assert query["object"] == reply["object"]
    assert trace.find(type="exit", op="close", object=query["object"])
    (code,), (note,) = trace.find(type="code"), trace.find(type="note")
    assert code["position"] % 16 == SERVFAIL
    assert trace.ids[note["position"]]["label"] == name


if __name__ == "__main__":
    look_up()
