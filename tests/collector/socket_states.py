"""Connections in each of the states of src/trace/event/socket_state.h, and what must be reported.

Run by itself, it makes them all and prints the ports for `check_endings`.
"""

import json
import os
import select
import socket
import struct
import subprocess
import time

import pytest

from tests.collector.tracing import in_child, in_new_network, reap

LOOPBACK = ("127.0.0.1", 0)
SURVEYED = ("awaited", "unread")


def changes(trace, end):
    events = trace.find(type="state", object=end)
    return [
        (e["state"], e.get("value", 0))
        for e in events
        if e["state"] not in ("connected", "answered", *SURVEYED)
    ]


def connect(listener):
    client = socket.socket(listener.family)
    client.connect(listener.getsockname())
    return client, listener.accept()[0]


def client_first(client, server):
    client.close()
    server.recv(5), server.recv(5)
    server.close()


def server_first(client, server):
    server.recv(5)
    server.close()
    client.recv(1)
    client.close()


def unread(client, server):
    server.recv(2)
    server.close()
    with pytest.raises(ConnectionResetError):
        client.recv(1)
    client.close()


def half_closed(client, server):
    client.shutdown(socket.SHUT_WR)
    server.recv(5), server.recv(5)
    server.close()
    client.recv(1)
    client.close()


def answered_late(client, server):
    client.shutdown(socket.SHUT_WR)
    server.recv(5), server.recv(5)
    # The reply leaves only with the close, so its answer finds the socket closed, as on a network.
    server.send(b"late", socket.MSG_MORE)
    server.close()
    client.recv(4), client.recv(1)
    client.close()


def answered_too_late(client, server):
    client.close()
    server.recv(5), server.recv(5)
    server.send(b"late", socket.MSG_MORE)
    server.close()


def answered_too_late_in_parts(client, server):
    client.close()
    server.recv(5), server.recv(5)
    # Two segments leave in one call, so both are out when the first reset is taken in.
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    server.send(b"late", socket.MSG_MORE | socket.MSG_EOR), server.send(b"more")
    server.close()


def reset(client, server):
    server.recv(5)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()
    with pytest.raises(ConnectionResetError):
        server.recv(1)
    server.close()


def shared(client, server):
    reap(in_child(server.close))
    server_first(client, server)


ENDINGS = {
    client_first: ([("closed", 0)], [("peer_closed", 5), ("closed_after", 0)]),
    server_first: ([("peer_closed", 0), ("closed_after", 0)], [("closed", 0)]),
    unread: ([("peer_reset", 0)], [("closed", 3)]),
    half_closed: (
        [("shut_down", 0), ("peer_closed", 0)],
        [("peer_closed", 5), ("closed_after", 0)],
    ),
    answered_late: (
        [("shut_down", 0), ("peer_closed", 4)],
        [("peer_closed", 5), ("closed_after", 0), ("delivered", 0)],
    ),
    answered_too_late: (
        [("closed", 0)],
        [("peer_closed", 5), ("closed_after", 0), ("all_reset", 0), ("peer_reset", 0)],
    ),
    answered_too_late_in_parts: (
        [("closed", 0)],
        [("peer_closed", 5), ("peer_reset", 0), ("all_reset", 0)],
    ),
    reset: ([("closed", 0)], [("peer_reset", 0)]),
    shared: ([("peer_closed", 0), ("closed_after", 0)], [("closed", 0)]),
}


def end_in_every_way():
    ports = []
    with socket.create_server(LOOPBACK) as listener:
        for ending in ENDINGS:
            client, server = connect(listener)
            ports.append(client.getsockname()[1])
            client.sendall(b"hello")
            ending(client, server)
    return ports


def check_endings(trace, ports):
    listener = int(trace.sockets(ports[0])[1]["local"].rpartition(":")[2])
    told = trace.find(type="state", object=None, value=listener)
    assert [e["state"] for e in told] == ["listening", "not_listening"]
    for port, (ending, expected) in zip(ports, ENDINGS.items(), strict=True):
        client, server = trace.sockets(port)
        assert (changes(trace, client), changes(trace, server)) == expected, ending.__name__
        (asking,) = trace.transfers("write", client)
        assert all(
            e["thread"] == asking["thread"] for e in trace.find(state="closed", object=client)
        )
    assert [e["position"] for e in trace.find(state="all_reset")] == [4, 8]


def dial():
    # The loopback device takes packets for this network, and nobody has its addresses.
    subprocess.run(
        ["ip", "route", "add", "192.0.2.0/24", "dev", "lo", "src", "127.0.0.1"], check=True
    )
    with socket.socket() as blocking, pytest.raises(ConnectionRefusedError):
        with pytest.raises(OSError):
            blocking.recv(1)  # It is seen with no addresses, as when `connect` is preempted early.
        blocking.connect(("127.0.0.1", 1))
    for address in (("127.0.0.1", 2), ("192.0.2.2", 3)):
        with socket.socket() as polled:
            polled.setblocking(False)
            polled.connect_ex(address)
            select.select([], [polled], [], 0.05)
    with socket.socket() as patient, pytest.raises(TimeoutError):
        patient.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 100)
        patient.connect(("192.0.2.2", 4))


def check_dials(trace):
    failed = [e for e in trace.find(type="state") if e["object"] and e["object"]["key"] == "0x0"]
    assert [(e["object"]["remote"], e["state"]) for e in failed] == [
        ("127.0.0.1:1", "refused"),
        ("127.0.0.1:2", "refused"),
        ("192.0.2.2:3", "abandoned"),
        ("192.0.2.2:4", "unanswered"),
    ], (failed, trace.lost)


def leave_waiting():
    """Of TCP and Unix connections, one each is silent, answered, awaited and ignored."""
    kept = []
    for family, address in ((socket.AF_INET, LOOPBACK), (socket.AF_UNIX, f"\0test-{os.getpid()}")):
        with socket.create_server(address, family=family) as listener:
            _, _, awaited, ignored = pairs = [connect(listener) for _ in range(4)]
        for client, server in pairs[1:]:
            client.sendall(b"ask"), server.recv(3), server.sendall(b"answer"), client.recv(6)
        awaited[0].sendall(b"more"), awaited[1].recv(4)
        ignored[0].sendall(b"again")
        kept += pairs
    time.sleep(3.5)


def check_survey(trace):
    told = [e for e in trace.find(type="state") if e["state"] in SURVEYED]
    found = {(e["object"]["kind"], e["state"], e["value"], e["object"]["id"]) for e in told}
    assert sorted(one[:3] for one in found) == [
        (kind, state, 6) for kind in ("tcp", "unix") for state in SURVEYED
    ]
    assert {e["position"] for e in told if e["state"] == "awaited"} == {7}


if __name__ == "__main__":
    print(json.dumps(end_in_every_way()))
    in_new_network(dial)
    leave_waiting()
