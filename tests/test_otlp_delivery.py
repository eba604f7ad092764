"""What `stitch otlp` counts as delivered, and to whom it shows its secrets."""

import http.server
import json
import subprocess
import threading
import time
from contextlib import contextmanager

import pytest

from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet
from lab.rig.processes import running
from lab.rig.programs import STITCH, STITCH_LAB, output
from lab.rig.waiting import wait_until


def exporter(folder, *size):
    output(STITCH_LAB, "fleet", "--hosts=3", *size, f"--output={folder}")

    def run(url, *flags):
        command = [STITCH, "otlp", f"--input={folder}", f"--endpoint={url}", *flags]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    return run


@pytest.fixture(scope="module")
def export(tmp_path_factory):
    return exporter(tmp_path_factory.mktemp("recordings"), "--seconds=1", "--rate=2000")


@pytest.fixture(scope="module")
def long_export(tmp_path_factory):
    return exporter(tmp_path_factory.mktemp("recordings"), "--seconds=5", "--rate=40000")


def reply(status, body="", **headers):
    lines = "".join(f"{name.replace('_', '-')}: {value}\r\n" for name, value in headers.items())
    return f"HTTP/1.1 {status} x\r\nContent-Length: {len(body)}\r\n{lines}\r\n{body}"


@contextmanager
def receiver(answer, on_body=lambda body: None):
    """`answer` turns a path into the raw reply. Yields the port, and each path with its X-Key."""
    seen = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            assert body
            on_body(body)
            seen.append((self.path, self.headers["X-Key"]))
            self.wfile.write(answer(self.path).encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield server.server_port, seen
        finally:
            server.shutdown()


CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n"
REPLIES = {
    "empty": (reply(202), True),
    "JSON": (reply(200, '{"partialSuccess":{}}', Content_Type="application/json"), True),
    "continue, then taken": (CONTINUE + reply(200), True),
    "continue, then refused": (CONTINUE + reply(400), False),
    "a long head": (reply(200, Set_Cookie="a" * 20000), True),
    "a page": (reply(200, "<html>Sign in</html>", Content_Type="text/html"), False),
    "an empty page": (reply(200, Content_Type="text/html"), False),
    "text that parses as protobuf": (reply(200, "hi"), False),
    "other JSON": (reply(200, '{"error":"who?"}', Content_Type="application/json"), False),
    "a redirect to a GET": (reply(302, Location="/login"), False),
    "an endless redirect": (reply(307, Location="/v1/traces"), False),
}


@pytest.mark.parametrize("name", REPLIES)
def test_only_a_receivers_own_reply_counts_as_delivery(export, name):
    text, delivered = REPLIES[name]
    with receiver(lambda _: text) as (port, _):
        result = export(f"http://127.0.0.1:{port}")
    counts = json.loads(result.stdout)
    assert (counts["sent"] > 0, counts["rejected"] == 0) == (delivered, delivered)
    assert result.returncode == (0 if delivered else 1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    Fleet(hosts=3, seconds=1, rate=100, start=1767225601).record(folder / "in")
    with Cluster(folder / "cluster", 1) as cluster:
        cluster.run("replay", "--speed=max", str(folder / "in"))
        cluster.settle()
        yield cluster


@pytest.mark.parametrize(
    "refusal", [reply(401), reply(404), REPLIES["a page"][0]], ids=[401, 404, "page"]
)
def test_a_follower_that_is_turned_away_skips_nothing(cluster, tmp_path, refusal):
    answers = iter([refusal, refusal])
    bodies = []
    with receiver(lambda _: next(answers, reply(200)), bodies.append) as (port, _):
        flags = "--follow", "--range=0..", f"--endpoint=http://127.0.0.1:{port}"
        command = [STITCH, "otlp", f"--cluster={cluster.address}", *flags]
        with (tmp_path / "log").open("w") as log, running(command, stderr=log):
            wait_until(lambda: bodies and set(bodies[:2]) <= set(bodies[2:]), "the refused", 60)
    assert "rejected" not in (tmp_path / "log").read_text()


@pytest.mark.parametrize("word", ["OK", '{"status":"ok"}'])
def test_a_follower_goes_on_after_a_success_in_other_words(cluster, tmp_path, word):
    with receiver(lambda _: reply(200, word)) as (port, _):
        flags = "--follow", "--range=0..", f"--endpoint=http://127.0.0.1:{port}"
        command = [STITCH, "otlp", f"--cluster={cluster.address}", *flags]
        with (tmp_path / "log").open("w") as log, running(command, stderr=log):
            wait_until(lambda: "not OTLP's" in (tmp_path / "log").read_text(), "the reply")
    assert "trying again" not in (tmp_path / "log").read_text()


def test_a_receiver_that_fails_is_tried_until_patience_ends(export):
    tries = []
    with receiver(lambda _: tries.append(time.monotonic()) or reply(503)) as (port, _):
        result = export(f"http://127.0.0.1:{port}", "--patience=4s")
        ended = time.monotonic()
    assert result.returncode == 1 and "takes no spans" in result.stderr
    assert ended - tries[0] > 3.99 and len(tries) > 1


def test_a_redirect_is_followed_and_only_the_first_origin_sees_the_headers(export):
    with receiver(lambda _: reply(200)) as (other, at_other):
        moves = {"/v1/traces": "moved", "/v1/moved": f"http://127.0.0.1:{other}/last"}
        with receiver(lambda path: reply(307, Location=moves[path])) as (port, seen):
            assert export(f"http://127.0.0.1:{port}", "--header=X-Key=secret").returncode == 0
    assert set(seen) == {("/v1/traces", "secret"), ("/v1/moved", "secret")}
    assert set(at_other) == {("/last", None)}


@pytest.mark.parametrize(
    "location, path",
    [
        ("?shard=2", "/v1/traces?shard=2"),
        ("../v2/traces", "/v2/traces"),
        ("/new#part", "/new"),
        ("/new?from=http://old", "/new?from=http://old"),
    ],
)
def test_a_relative_redirect_leads_where_it_would_in_a_browser(export, location, path):
    replies = {"/v1/traces": reply(307, Location=location), path: reply(200)}
    with receiver(lambda asked: replies.get(asked, reply(404))) as (port, _):
        assert export(f"http://127.0.0.1:{port}").returncode == 0


def test_headers_leave_loopback_in_clear_only_with_consent(export):
    with receiver(lambda _: reply(200)) as (port, seen):
        url = f"http://0.0.0.0:{port}"  # No loopback address, though it leads to this receiver.
        refused = export(url, "--header=X-Key=secret")
        assert refused.returncode == 2 and "in clear" in refused.stderr and seen == []
        assert export(url).returncode == 0
        assert export(url, "--header=X-Key=secret", "--insecure").returncode == 0


@contextmanager
def keeper(before_reply):
    """Keeps connections, unless `before_reply` gives True. Yields the port, and each client's."""
    seen = []

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            seen.append((self.client_address[1], body))
            self.close_connection = before_reply()
            self.wfile.write(reply(200).encode())

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 64

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield server.server_port, seen
        finally:
            server.shutdown()


def test_batches_go_side_by_side_on_connections_that_are_kept(long_export):
    barrier, met = threading.Barrier(3), []

    def await_two_others():
        if not met:
            met.append(barrier.wait(5))

    with keeper(await_two_others) as (port, seen):
        result = long_export(f"http://127.0.0.1:{port}", "--connections=3")
    assert result.returncode == 0 and len(met) == 3
    assert len({client for client, _ in seen}) == 3
    assert len({body for _, body in seen}) == len(seen) > 9


def test_a_connection_that_is_closed_with_no_word_costs_no_wait_or_repeat(long_export):
    with keeper(lambda: True) as (port, seen):
        result = long_export(f"http://127.0.0.1:{port}", "--connections=1")
    assert result.returncode == 0 and "trying again" not in result.stderr
    assert len({body for _, body in seen}) == len(seen) > 9
