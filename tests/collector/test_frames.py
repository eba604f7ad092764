"""The edges of messages, on real clients and servers."""

import contextlib
import os
import signal
import socket
import ssl
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
from framing import BEGINS, CONTROL, ENDS, GOODBYE, IN_TLS, LOST, MORE, RESET, Frames, connected
from tracing import Task

from lab.rig.waiting import wait_until
from lab.suite.stores import AS_NOBODY


@contextlib.contextmanager
def grpc_service():
    """Yields a function that gives the callable for a method of a running service."""

    def fail(_, context):
        context.abort(grpc.StatusCode.UNAVAILABLE, "no")

    def hang(_, context):
        while context.is_active():
            time.sleep(0.01)
        return b""

    methods = {
        "Echo": grpc.unary_unary_rpc_method_handler(lambda request, _: request),
        "Fail": grpc.unary_unary_rpc_method_handler(fail),
        "Hang": grpc.unary_unary_rpc_method_handler(hang),
        "Watch": grpc.unary_stream_rpc_method_handler(lambda request, _: iter([request] * 5)),
    }
    server = grpc.server(ThreadPoolExecutor(8))
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Orders", methods)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    with grpc.insecure_channel(f"127.0.0.1:{port}") as channel:
        yield lambda name: (channel.unary_stream if name == "Watch" else channel.unary_unary)(
            f"/shop.Orders/{name}"
        )
    server.stop(0).wait()


def test_overlapping_grpc_calls_have_the_same_edges_at_both_ends(record):
    with record("--name-routes") as recorder, grpc_service() as method:
        sizes = [100_000 if call % 10 == 0 else call for call in range(200)]
        for call in [method("Echo").future(bytes(size)) for size in sizes]:
            call.result()
    client, server = Frames.of_only_connection(recorder.trace)
    for op, other in ("write", "read"), ("read", "write"):
        for edge in BEGINS, ENDS:
            assert client.streams(op, edge) == list(range(1, 400, 2))
            assert client.places(op, edge) == server.places(other, edge)
    assert not server.having(MORE | LOST | RESET)
    assert server.statuses() == {"ok": 200}
    assert server.endpoints() == {"/shop.Orders/Echo": 200}


def test_streaming_failed_and_cancelled_calls(record):
    with record() as recorder, grpc_service() as method:
        assert len(list(method("Watch")(bytes(40_000)))) == 5
        for name in "Fail", "Hang":
            with pytest.raises(grpc.RpcError):
                method(name)(b"", timeout=0.3)
        method("Echo")(b"")
    _, server = Frames.of_only_connection(recorder.trace)
    assert server.streams("write", MORE) == [1] * 4
    assert [f.status for f in server.having(ENDS, "write") if f.stream == 3] == ["failed"]
    over = server.streams("read", RESET) + server.streams("write", RESET | ENDS)
    assert set(over) == {1, 3, 5, 7}
    assert set(server.endpoints()) == {
        f"/shop.Orders/{name}" for name in ("Watch", "Fail", "Hang", "Echo")
    }


def test_grpc_on_a_connection_older_than_the_collector(record):
    with grpc_service() as method:
        method("Echo")(b"before")
        with record("--name-routes") as recorder:
            for _ in range(20):
                method("Echo")(b"x" * 100)
            with pytest.raises(grpc.RpcError):
                method("Fail")(b"")
    _, server = Frames.of_only_connection(recorder.trace)
    assert server.streams("read", BEGINS)[-20:] == list(range(5, 45, 2))
    assert server.streams("write", ENDS)[-20:] == list(range(5, 45, 2))
    assert server.statuses()["failed"] == 1
    assert server.endpoints()["/shop.Orders/Fail"] == 1


def exchange(client, server, request, reply):
    for source, sink, message in (client, server, request), (server, client, reply):
        reader = Task(sink.makefile("rb").read, len(message))
        source.sendall(message)
        assert reader.result() == message


GET = b"GET /users/17?a=b HTTP/1.1\r\n\r\n"
OK = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"


def test_kernel_only_reads_nothing(record):
    with record("--kernel-only") as recorder, connected() as (client, server):
        exchange(client, server, GET, OK)
    assert recorder.trace.find(type="exit", op="read", value=len(GET))
    assert not recorder.trace.of("frame") + recorder.trace.of("note")


def test_an_endpoint_of_common_words_has_one_id_and_its_name_for_all_collectors(record):
    parent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
    request = GET[:-2] + f"Traceparent: {parent}\r\n\r\n".encode()
    with record() as plain, record() as other, record("--name-routes") as named:
        with connected() as (client, server):
            exchange(client, server, request, OK)
    (plain,), (other,), (named,) = (Frames.of_servers(one.trace) for one in (plain, other, named))
    keys = [one.notes("endpoint")[0]["key"] for one in (plain, other, named)]
    assert keys[0] == keys[1] == keys[2]
    assert plain.endpoints() == named.endpoints() == {"GET /users/*": 1}
    assert (len(plain.notes("trace")), len(named.notes("trace"))) == (0, 1)


def test_http_in_vectors_files_and_long_chunks(record, tmp_path):
    (tmp_path / "body").write_bytes(bytes(50_000))
    chunked = b"HTTP/1.1 503 No\r\nTransfer-Encoding: chunked\r\n\r\n"
    with record() as recorder, connected() as (client, server):
        for _ in range(3):
            client.sendmsg([GET[:7], b"", b"", b"", GET[7:20], GET[20:], GET])
            assert server.recvmsg_into([bytearray(5), bytearray(999)])[0] == 2 * len(GET)
            os.writev(
                server.fileno(), [OK, b"HTTP/1.1 404 No\r\n", b"Content-Length: 50000\r\n\r\n"]
            )
            with open(tmp_path / "body", "rb") as body:
                server.sendfile(body)
            client.makefile("rb").read(len(OK) + 42 + 50_000)
            time.sleep(0.05)  # The kernel then has its orders.
        for _ in range(3):
            exchange(client, server, GET, chunked + b"4\r\nabcd\r\n" * 30_000 + b"0\r\n\r\n")
    client, server = Frames.of_only_connection(recorder.trace)
    assert server.statuses() == {"ok": 3, "client_error": 3, "failed": 3}
    for op, other in ("write", "read"), ("read", "write"):
        for edge in BEGINS, ENDS:
            assert len(client.places(op, edge)) == 9
            assert len(server.places(other, edge)) == 9
        assert client.places(op, BEGINS) == server.places(other, BEGINS)


def test_replies_in_several_buffers_keep_their_frames_whether_the_body_is_copied_or_not(record):
    status, body = b"HTTP/1.1 503 No\r\n", b"x" * 3000
    replies = [
        [status + b"A: %b\r\n%b: %d\r\n\r\n" % (b"h:" * pad, name, size), body[:size]]
        for pad in (*range(5), 230, 300)
        for name in (b"Content-Length", b"content-length")
        for size in (2, 0, 256, 257, 3000)
    ]
    # What follows these heads is more than a body of that length.
    chunked = b"X-Content-Length: 3012\r\nTransfer-Encoding: chunked\r\n\r\n"
    replies.append([status + chunked, b"bb8\r\n" + body, b"\r\n0\r\n\r\n"])
    replies.append([status + b"Content-Length: 3000\r\n", b"A: b\r\n\r\n", body])
    with record() as recorder, connected() as (client, server):
        exchange(client, server, GET, OK)
        recorder.await_text("frame")  # The kernel then has its orders.
        for buffers in replies:
            client.sendall(GET)
            server.recv(999)
            client.recv(os.writev(server.fileno(), buffers), socket.MSG_WAITALL)
        client.sendall(2 * GET)  # Two replies of one size must not pass for one.
        server.recv(999)
        client.recv(server.send(2 * b"".join(replies[0])), socket.MSG_WAITALL)
    client, server = Frames.of_only_connection(recorder.trace)
    assert server.statuses() == {"ok": 1, "failed": len(replies) + 2} and not server.having(LOST)
    for edge in BEGINS, ENDS:
        assert client.places("read", edge) == server.places("write", edge)


@pytest.mark.parametrize("size", [5000, 30000])
def test_a_reply_with_a_long_head_keeps_its_frames(record, size):
    head = b"HTTP/1.1 503 No\r\nPolicy: " + b"p" * size + b"\r\nContent-Length: 0\r\n\r\n"
    with record() as recorder, connected() as (client, server):
        exchange(client, server, GET, OK)
        time.sleep(0.05)  # The kernel then has its orders.
        exchange(client, server, GET, head)
    _, server = Frames.of_only_connection(recorder.trace)
    assert server.statuses() == {"ok": 1, "failed": 1}
    assert not server.having(LOST)


def test_a_long_request_head_is_read_whole_in_any_number_of_reads(record):
    request = GET[:-2] + b"Cookie: " + b"c" * 7000 + b"\r\nContent-Length: 2\r\n\r\n"
    with record() as recorder, connected() as (client, server):
        exchange(client, server, GET, OK)
        recorder.await_text("frame")  # The kernel then has its orders.
        client.sendall(request)
        for size in 1024, len(request) - 1024:  # As nginx reads.
            server.recv(size, socket.MSG_WAITALL)
        exchange(client, server, b"ab", OK)
    _, server = Frames.of_only_connection(recorder.trace)
    assert server.places("read", ENDS)[-1] == (0, len(GET + request) + 1)


@pytest.mark.parametrize("size", [30_000, 100_000])
def test_a_request_is_found_behind_the_body_of_one_that_has_had_its_reply(record, size):
    with record() as recorder, connected() as (client, server):
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        exchange(client, server, b"PUT /files HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % size, OK)
        recorder.await_text("frame")
        reader = Task(server.recv, size + len(GET), socket.MSG_WAITALL)
        client.sendall(bytes(size) + GET)
        reader.result()
        client.recv(server.send(OK))
    _, server = Frames.of_only_connection(recorder.trace)
    assert server.statuses() == {"ok": 2} and not server.having(LOST)


def test_an_error_of_mysql_is_found_behind_rows_in_one_long_write(record):
    def packet(number, body):
        return struct.pack("<I", len(body) | number << 24) + body

    query = packet(0, b"\3select 1")
    columns = packet(1, b"\1") + packet(2, b"\3def" + bytes(20)) + packet(3, b"\xfe\0\0\2\0")
    rows = b"".join(packet(4 + row, b"\xfc\xe8\3" + b"x" * 1000) for row in range(70))
    error = packet(74, b"\xff\xb1\7#70100Query execution was interrupted")
    with record() as recorder, connected() as (client, server):
        server.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)  # For a single write.
        exchange(client, server, query, packet(1, b"\0\0\0\2\0\0\0"))
        recorder.await_text("frame")  # The kernel then has its orders.
        exchange(client, server, query, columns + rows + error)
    _, server = Frames.of_only_connection(recorder.trace)
    assert server.statuses()["failed"] == 1


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
@pytest.mark.parametrize("key, mutual", [("rsa:2048", False), ("ed25519", True)])
def test_only_the_applications_data_is_left_of_tls(record, tmp_path, version, key, mutual):
    pem = tmp_path / "own.pem"
    make = f"openssl req -x509 -nodes -subj /CN=a -newkey {key} -keyout {pem} -out {pem}"
    subprocess.run(make.split(), check=True, capture_output=True)
    serving, calling = map(ssl.SSLContext, (ssl.PROTOCOL_TLS_SERVER, ssl.PROTOCOL_TLS_CLIENT))
    for context in serving, calling:
        context.load_cert_chain(pem)
        context.load_verify_locations(pem)
        context.maximum_version = version
    serving.verify_mode = ssl.CERT_REQUIRED if mutual else ssl.CERT_NONE
    with record() as recorder, connected() as (client, server):
        accepting = Task(lambda: serving.wrap_socket(server, server_side=True))
        client, server = calling.wrap_socket(client, server_hostname="a"), accepting.result()
        exchange(client, server, bytes(200), bytes(300))
        time.sleep(0.05)
        closing = Task(server.unwrap)
        client.unwrap().close()
        closing.result().close()
    for end, op in zip(Frames.of_only_connection(recorder.trace), ("write", "read")):
        control = {f.position for f in end.having(CONTROL, op) if f.bits & IN_TLS}
        transfers = recorder.trace.transfers(op, end.end)
        assert 200 < sum(e["value"] for e in transfers if e["position"] not in control) < 230
        assert end.having(GOODBYE, op)


def test_pipelined_redis(record, tmp_path):
    path = tmp_path / "socket"
    command = ["redis-server", "--port", "0", "--unixsocket", path, "--save", "", "--dir", tmp_path]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as redis:
        try:
            wait_until(path.exists, "Redis")
            with record("--pid", redis.pid) as recorder:
                load = f"redis-benchmark -s {path} -c 1 -n 640 -P 16 -t set,get,lrange_100"
                subprocess.run(load.split(), check=True, capture_output=True)
        finally:
            redis.kill()
    ends = Frames.of_servers(recorder.trace)
    # It also fills the list, and asks for two settings.
    assert sum(len(end.having(BEGINS, "read")) for end in ends) == 4 * 640 + 2
    assert sum(end.statuses()["ok"] for end in ends) == 4 * 640 + 2


@pytest.mark.parametrize("starved", [False, True])
def test_pipelined_postgres(record, starved):
    """A collector that gets no CPU gives no orders, and the results are thrice its ring."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o777)
        data, script = Path(folder, "data"), Path(folder, "script")
        initdb = [*AS_NOBODY, programs / "initdb", "--no-sync", "-A", "trust", "-U", "lab", data]
        subprocess.run(initdb, check=True, capture_output=True, cwd="/")
        script.write_text(
            "\\startpipeline\nselect 1;\nselect generate_series(1, 20000);\n\\endpipeline\n"
        )
        login = ["-h", data, "-U", "lab", "postgres"]
        command = [*AS_NOBODY, programs / "postgres", "-D", data, "-F", "-h", "", "-k", data]
        with subprocess.Popen(command, cwd="/", stderr=subprocess.DEVNULL) as postgres:
            try:
                state = data / "postmaster.pid"
                wait_until(lambda: state.exists() and "ready" in state.read_text(), "PostgreSQL")
                with record("--pid", postgres.pid) as recorder:
                    if starved:
                        recorder.freeze()
                    load = [programs / "pgbench", "-n", "-t20", "-Mextended", "-f", script, *login]
                    subprocess.run(load, check=True, capture_output=True)
                    subprocess.run(
                        [programs / "psql", "-c", "select 1/0", *login], capture_output=True
                    )
                    postgres.terminate()  # It ends once its backends have read their goodbyes.
                    postgres.wait()
            finally:
                postgres.send_signal(signal.SIGQUIT)
    ends = Frames.of_servers(recorder.trace)
    for op, edge in ("read", BEGINS), ("read", ENDS), ("write", BEGINS), ("write", ENDS):
        assert sum(len(end.having(edge, op)) for end in ends) == 21
    assert sum(end.statuses()["client_error"] for end in ends) == 1
    assert all(end.all[0].bits == CONTROL and end.all[-1].bits & GOODBYE for end in ends)


@pytest.mark.parametrize("written", [0, 10, 39, 40])
def test_a_shutdown_is_a_close_while_a_reply_is_owed(record, written):
    reply = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
    with record() as recorder, connected() as (client, server):
        client.sendall(b"GET / HTTP/1.1\r\n\r\n")
        server.recv(99)
        server.sendall(reply[:written])
        server.shutdown(socket.SHUT_WR)
        port = client.getsockname()[1]
    closes = recorder.trace.find(type="exit", op="close", object=recorder.trace.sockets(port)[1])
    assert len(closes) == (1 if written == len(reply) else 2)


def test_an_unknown_protocol_is_told_to_be_no_tls(record):
    with record() as recorder, connected() as (client, server):
        for source, sink in 2 * [(client, server), (server, client)]:
            source.sendall(b"q" * 300)
            sink.recv(999)
    for end in Frames.of_only_connection(recorder.trace):
        assert [(frame.bits, frame.framing) for frame in end.all] == [(0, "unknown")]


def test_the_reply_that_opens_a_tunnel_is_not_told_to_be_missed(record):
    with record() as recorder, connected() as (client, server):
        client.sendall(b"CONNECT a:443 HTTP/1.1\r\n\r\n")
        server.recv(99)
        server.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        client.recv(99)
    _, served = Frames.of_only_connection(recorder.trace)
    assert [frame.bits for frame in served.all] == [BEGINS | ENDS, BEGINS | ENDS, LOST]


def exchange_failures(client, server, requests):
    """Returns the size of a reply."""
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])  # Each CPU has its own ring.
    reply = b"HTTP/1.1 500 No\r\nContent-Length: 0\r\n\r\n"
    for request in requests:
        for source, sink, sent in (client, server, request), (server, client, reply):
            source.sendall(sent)
            sink.recv(2000)
    return len(reply)


LONG_REQUEST = b"GET / HTTP/1.1\r\nCookie: %b\r\n\r\n" % (b"x" * 1500)


def test_each_exchange_is_framed_or_told_to_be_missed(record):
    requests = [b"the end of an older request"] + 3000 * [LONG_REQUEST]
    with record() as recorder, connected() as ends:
        recorder.freeze()
        size = Task(lambda: exchange_failures(*ends, requests)).result()
    _, served = Frames.of_only_connection(recorder.trace)
    missed = [frame for frame in served.all if frame.bits == LOST | RESET]
    assert missed[0].position == 0
    told = {f.position // size for f in served.having(ENDS, "write") + missed if f.op == "write"}
    told |= {f.position // len(LONG_REQUEST) + 1 for f in missed if f.op == "read"}
    assert len(missed) > 1 and len(told) == 3001
    # A full ring is not the reason for the first.
    assert recorder.trace.lost["ring_full"] == len(missed) - 1


def test_so_is_each_of_a_connection_that_begins_while_the_ring_is_full(record):
    with record() as recorder, connected() as first, connected() as second:
        recorder.freeze()
        Task(lambda: exchange_failures(*first, 3000 * [LONG_REQUEST])).result()
        Task(lambda: exchange_failures(*second, 20 * [LONG_REQUEST])).result()
    served = min(Frames.of_servers(recorder.trace), key=lambda end: len(end.all))
    missed = [f.position for f in served.all if (f.op, f.bits) == ("read", LOST | RESET)]
    assert missed == [turn * len(LONG_REQUEST) for turn in range(20)]


def test_a_ring_of_excerpts_holds_more_than_its_own_memory(record):
    """Both ends' copies come to 1.8 MB, and none is long enough to be cut short."""
    request = b"GET / HTTP/1.1\r\nCookie: %b\r\n\r\n" % (b"x" * 330)
    with record() as recorder, connected() as ends:
        recorder.freeze()
        Task(lambda: exchange_failures(*ends, 2000 * [request])).result()
    _, served = Frames.of_only_connection(recorder.trace)
    assert served.statuses() == {"failed": 2000} and not served.having(LOST)


def test_a_publisher_is_followed_though_its_first_frame_passes_for_http2(record):
    def frame(kind, payload):
        return struct.pack(">BHI", kind, 1, len(payload)) + payload + b"\xce"

    publish = [
        frame(1, struct.pack(">HHH", 60, 40, 0) + b"\0\4mail\0"),
        frame(2, struct.pack(">HHQH", 60, 0, 3, 0)),
        frame(3, b"one"),
    ]
    with record() as recorder, connected() as (client, server):
        for each in (publish * 21)[1:]:
            client.sendall(each)
            server.recv(100)
    assert len(recorder.trace.of("queue")) == 20
