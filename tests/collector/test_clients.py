"""Finding a customer's request behind a proxy, and what its spans say of it."""

import contextlib
import http.client
import http.server
import threading

import grpc
import pytest
from test_frames import grpc_service
from test_privacy import unpacked

from lab.rig.programs import STITCH, run
from tests.conventions import exported
from tests.replays import lines, replayed
from tests.test_answers import CLIENT, SERVER

STATUSES = [200, 201, 204, 302, 304, 404, 503]
CUSTOMERS = 70


@contextlib.contextmanager
def serving(answer):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(answer(int(self.path.split("/")[2])))
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()


def get(port, path, headers):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.request("GET", path, headers=headers)
        return connection.getresponse().status


def shop(record, *flags):
    """The gateway is told each customer's address, and makes each request's id."""
    with (
        record(*flags) as recorder,
        serving(lambda number: STATUSES[number % 7]) as store,
        serving(lambda n: get(store, f"/items/{n}", {"X-Request-Id": f"zq-{n}-k"})) as gateway,
    ):
        for number in range(CUSTOMERS):
            get(gateway, f"/orders/{number}", {"X-Forwarded-For": f"203.0.113.{number}, 10.0.0.1"})
    return recorder.path


def test_a_request_is_found_by_its_id_or_forwarded_address(record, tmp_path):
    path = shop(record, "--name-clients")
    with replayed(path, tmp_path / "cluster", nodes=2) as cluster:
        for source in ["--input", path], ["--cluster", cluster.address]:
            ask = "requests", *source, "--origin=all"
            for flags in [], ["--slowest=5"]:
                (found,) = lines(*ask, *flags, "--request-id=zq-17-k")
                assert found["forwarded_for"] == "203.0.113.17" and "trace_id" not in found
                assert found["hops"][1]["request_id"] == "zq-17-k"
                assert lines(*ask, *flags, "--client=203.0.113.17") == [found]
            assert lines(*ask, "--request-id=zq-17") == lines(*ask, "--client=10.0.0.1") == []
            assert len(lines(*ask, "--client=127.0.0.1")) == CUSTOMERS


@pytest.mark.parametrize("flags", [[], ["--name-routes", "--name-statements"], ["--name-clients"]])
def test_ids_and_forwarded_addresses_leave_only_with_their_flag(record, flags):
    sent = unpacked(shop(record, *flags).read_bytes())
    named = flags == ["--name-clients"]
    assert (b"zq-17-k" in sent, bytes([255, 255, 203, 0, 113, 17]) in sent) == (named, named)


def test_an_id_is_read_in_grpc_too(tools, record):
    with record("--name-clients") as recorder, grpc_service() as method:
        for number in range(20):
            method("Echo")(b"", metadata=[("x-request-id", f"zq-{number}")])
        with pytest.raises(grpc.RpcError):
            method("Fail")(b"")
    ask = "requests", "--input", recorder.path, "--origin=all"
    assert [one["request_id"] for one in lines(*ask, "--request-id=zq-12")] == ["zq-12"]
    assert "No request has that id" in run(STITCH, *ask, "--request-id=zq-20").stderr
    told = {
        (span["attributes"]["rpc.method"], span["attributes"]["rpc.status_code"])
        for span in exported("--input", recorder.path, "--origin=all")
    }
    assert told == {("shop.Orders/Echo", "OK"), ("shop.Orders/Fail", "UNAVAILABLE")}


def test_spans_have_each_requests_method_route_status_and_client(tools, record):
    told = {}
    for span in exported("--input", shop(record, "--name-clients"), "--origin=all"):
        attributes = span["attributes"]
        route = attributes.get("http.route" if span["kind"] == SERVER else "url.template")
        assert span["name"] == f"{attributes['http.request.method']} {route}"
        told.setdefault(span["traceId"], {})[span["kind"], route] = attributes
    assert len(told) == CUSTOMERS
    for spans in told.values():
        assert spans.keys() == {(SERVER, "/orders/*"), (CLIENT, "/items/*"), (SERVER, "/items/*")}
        number = int(spans[SERVER, "/orders/*"]["client.address"].removeprefix("203.0.113."))
        assert spans[SERVER, "/items/*"]["stitch.client.request_id"] == f"zq-{number}-k"
        assert {one["http.response.status_code"] for one in spans.values()} == {
            STATUSES[number % 7]
        }
