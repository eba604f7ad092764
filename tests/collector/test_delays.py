"""What the collector reports of TCP's delays: src/trace/event/socket_delay.h."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from tracing import Task, in_new_network, needs

from lab.rig.waiting import wait_until

HELD_BACK, CLOSED_WINDOW, CONGESTED, SENT, ROUND_TRIP, RETRANSMITTED, LISTEN_QUEUE_FULL = range(7)
OPEN, ENDED = 7, 8
MS = 10**6
SO_SNDBUFFORCE = 32


def delays(trace, end=None):
    events = trace.find(type="socket", **({"object": end} if end else {}))
    return [(event.get("bits", 0), event) for event in events]


def connect(listener):
    client = socket.create_connection(listener.getsockname())
    return client, listener.accept()[0]


def exchange(client, server, *parts):
    """Returns when the client had the whole reply."""
    client.sendall(b"?")
    server.recv(1)
    for part in parts:
        server.sendall(part)
    client.recv(sum(map(len, parts)), socket.MSG_WAITALL)
    return time.monotonic_ns()


def test_a_reply_that_nagle_or_a_cork_holds_back_is_reported_with_when_it_left(record):
    with record() as recorder, socket.create_server(("127.0.0.1", 0)) as listener:
        client, server = connect(listener)
        # A new connection acknowledges at once for a while.
        for _ in range(20):
            exchange(client, server, b"whole")
        ends = [exchange(client, server, b"head", b"body")]
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        ends.append(exchange(client, server, b"corked"))
        client.sendall(b"!")
        port = client.getsockname()[1]
    found = delays(recorder.trace, recorder.trace.sockets(port)[1])
    assert [kind for kind, _ in found] == [HELD_BACK, SENT] * 2
    for (_, held), (_, sent), least, end in zip(found[::2], found[1::2], (20, 150), ends):
        left = sent["time"] - sent.get("value", 0) * 1000
        assert held["time"] + least * MS < left <= end


def test_a_peer_that_does_not_read_closes_the_window(record):
    with record() as recorder, socket.create_server(("127.0.0.1", 0)) as listener:
        client, server = connect(listener)
        server.settimeout(0.3)
        try:
            while True:
                server.send(bytes(1 << 16))
        except TimeoutError:
            port = client.getsockname()[1]
    found = delays(recorder.trace, recorder.trace.sockets(port)[1])
    assert CLOSED_WINDOW in [kind for kind, _ in found]


@pytest.mark.parametrize("reads", [True, False])
def test_a_closed_sockets_bytes_are_followed_until_they_leave_or_are_refused(record, reads):
    with record() as recorder, socket.create_server(("127.0.0.1", 0)) as listener:
        client, server = connect(listener)
        port = client.getsockname()[1]
        exchange(client, server, b"first")
        server.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                server.send(bytes(1 << 16))
        server.close()
        time.sleep(0.5)
        resumed = time.monotonic_ns()
        while reads and client.recv(1 << 20):
            pass
        client.close()
        time.sleep(1)
    kind, last = delays(recorder.trace, recorder.trace.sockets(port)[1])[-1]
    assert kind == SENT and last["time"] > resumed


@pytest.mark.parametrize("ending", ["close", "shutdown", "refusal"])
def test_their_time_is_known_though_the_socket_is_gone_at_once(record, ending):
    size, reads = 300_000, {}
    with record() as recorder, socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 4 * size)
        for _ in range(8):
            client, server = connect(listener)
            port = client.getsockname()[1]
            server.sendall(bytes(size))
            server.shutdown(socket.SHUT_WR) if ending == "shutdown" else server.close()
            time.sleep(0.03)
            began = time.monotonic_ns()
            if ending != "refusal":
                client.recv(size, socket.MSG_WAITALL)
            client.close()
            reads[port] = began, time.monotonic_ns()
            server.close()
            # One of these takes the memory of that socket.
            others = [end for _ in range(10) for end in connect(listener)]
            time.sleep(0.12)
            for other in others:
                other.close()
    for port, (began, ended) in reads.items():
        kind, last = delays(recorder.trace, recorder.trace.sockets(port)[1])[-1]
        assert kind == SENT
        assert began - MS < last["time"] - 1000 * last.get("value", 0) < ended + 10 * MS


def test_a_full_listen_queue_and_the_retransmission_that_it_causes_are_reported(record):
    def overflow():
        with socket.create_server(("127.0.0.1", 0), backlog=1) as listener:
            queued = [socket.create_connection(listener.getsockname()) for _ in range(2)]
            dropped = Task(socket.create_connection, listener.getsockname())
            time.sleep(0.2)
            accepted = [listener.accept() for _ in range(3)]
            return dropped.result().getsockname()[1], queued, accepted

    with record() as recorder:
        port, *_ = in_new_network(overflow)
    client, _ = recorder.trace.sockets(port)
    assert RETRANSMITTED in [kind for kind, _ in delays(recorder.trace, client)]
    assert LISTEN_QUEUE_FULL in [kind for kind, _ in delays(recorder.trace)]


def test_a_server_that_is_often_slow_is_no_slow_network(record):
    with record() as recorder, socket.create_server(("127.0.0.1", 0)) as listener:
        client, server = connect(listener)
        for _ in range(40):
            client.sendall(b"?")
            server.recv(1)
            time.sleep(0.01)
            server.sendall(b"!")
            client.recv(1)
            exchange(client, server, b"!")
    assert all(
        kind == ROUND_TRIP and event["value"] < 10_000 for kind, event in delays(recorder.trace)[1:]
    )
    assert len(recorder.trace.find(type="arrive")) >= 160


def test_held_bytes_are_reported_after_a_calm_in_which_their_hook_came_off(record):
    with record() as recorder, socket.create_server(("127.0.0.1", 0)) as listener:
        client = socket.create_connection(listener.getsockname())
        server = listener.accept()[0]
        links = Path(f"/proc/{recorder.process.pid}/fdinfo")

        def hooked():
            return "tcp_probe" in subprocess.getoutput(f"cat {links}/*")

        assert hooked()
        wait_until(lambda: not hooked(), "the hook to come off", 30)
        # These leave, and are acknowledged, before the hook can be back.
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        server.send(b"held")
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        client.recv(4)
        received = time.monotonic_ns()
        wait_until(hooked, "the hook to come back", 30)
        time.sleep(0.05)
    held, sent = recorder.trace.of("socket")
    assert held["time"] - MS < sent["time"] - 1000 * sent.get("value", 0) < received + MS


def surveys(trace, port):
    found = delays(trace, trace.sockets(port)[1])
    return [(kind, e.get("position", 0), e.get("value", 0)) for kind, e in found if kind >= OPEN]


def test_after_a_gap_it_tells_how_far_connections_have_come(record):
    with record("--ring-size=256K") as recorder, socket.create_server(("127.0.0.1", 0)) as listener:
        ends = [connect(listener) for _ in range(3)]
        ports = [client.getsockname()[1] for client, _ in ends]
        for client, server in ends:
            exchange(client, server, b"first")
        recorder.await_text(f":{ports[-1]}")
        recorder.freeze()
        for client, server in ends:
            client.sendall(b"??")
            server.recv(2)
        for _ in range(100_000):
            os.getppid()
        ends[1][1].sendall(b"second")
        ends[2][1].shutdown(socket.SHUT_WR)
        recorder.process.send_signal(signal.SIGCONT)
        recorder.await_text('"socket"', "--json")
    assert recorder.trace.lost["ring_full"]
    found = [surveys(recorder.trace, port)[0] for port in ports]
    assert found == [(OPEN, 3, 5), (OPEN, 3, 11), (ENDED, 3, 6)]


def test_a_closed_connection_is_told_to_be_open_while_it_is_held_and_owes_a_reply(record):
    request = b"GET / HTTP/1.1\r\n\r\n"
    with record() as recorder, socket.create_server(("127.0.0.1", 0)) as listener:
        (kept, passed), (left, dropped) = connect(listener), connect(listener)
        for client, server in (kept, passed), (left, dropped):
            client.sendall(request)
            server.recv(99)
        with passed.dup():
            passed.close()
            dropped.close()
            time.sleep(5.5)
        ports = [client.getsockname()[1] for client in (kept, left)]
    trace = recorder.trace
    held, gone = (trace.find(state="awaited", object=trace.sockets(port)[1]) for port in ports)
    assert [(e["position"], e.get("value", 0)) for e in held[:2]] == 2 * [(len(request), 0)]
    assert not gone


@pytest.mark.parametrize("answered", [False, True])
def test_a_client_that_tires_of_waiting_is_seen_to_leave(record, answered):
    needs("sk_data_ready")
    with record() as recorder, socket.create_server(("127.0.0.1", 0)) as listener:
        client, server = connect(listener)
        port = client.getsockname()[1]
        exchange(client, server, *[b"!"] * answered)
        time.sleep(0.2)
        client.close()
        server.close()
    arrivals = recorder.trace.find(type="arrive", object=recorder.trace.sockets(port)[1])
    assert [event["position"] for event in arrivals] == ([1] if answered else [1, 1])
