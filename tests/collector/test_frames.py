"""The edges of messages, on real clients and servers."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from framing import BEGINS, ENDS, LOST, MORE, RESET, Frames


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
    assert set(server.endpoints()) == {""}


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
