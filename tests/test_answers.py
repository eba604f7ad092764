"""The query commands, the HTTP API, the metrics and the exports, as their users meet them."""

import base64
import gzip
import http.client
import http.server
import json
import os
import re
import socket
import ssl
import subprocess
import threading
from contextlib import contextmanager

import pytest

from lab.rig.cluster import Cluster
from lab.rig.network import free_address
from lab.rig.programs import ROOT, STITCH
from lab.rig.waiting import wait_until
from tests.replays import lines, record_lock_incident, replayed, stitch

TOOLS = ROOT / "build/test-tools"
START = 1_767_225_600
HOSTILE = 'a"\\\x1b[2J;'
TOKEN = "0123456789abcdef0123"


@pytest.fixture(autouse=True)
def otel(monkeypatch):
    """Sets OTEL_EXPORTER_OTLP_* variables, in place of any others."""

    def set_only(**values):
        for name in [name for name in os.environ if name.startswith("OTEL_EXPORTER_OTLP_")]:
            monkeypatch.delenv(name)
        for name, value in values.items():
            monkeypatch.setenv(f"OTEL_EXPORTER_OTLP_{name}", str(value))

    set_only()
    return set_only


@pytest.fixture(scope="module")
def recordings(tmp_path_factory):
    """With more requests than fit in a page."""
    flags = ["--hosts=6", "--rate=12000", f"--start={START}", "--prefix", HOSTILE]
    return record_lock_incident(tmp_path_factory.mktemp("recordings"), *flags)


@pytest.fixture(scope="module")
def requests(recordings):
    return lines("requests", "--input", recordings)


@pytest.fixture(scope="module")
def cluster(recordings, tmp_path_factory):
    with replayed(recordings, tmp_path_factory.mktemp("cluster"), nodes=1) as started:
        yield started


def get(address, path, method="GET", **headers):
    connection = http.client.HTTPConnection(address, timeout=60)
    connection.request(method, path, headers=headers)
    with connection.getresponse() as response:
        return response.status, response.read().decode()


@contextmanager
def running(*command, **options):
    process = subprocess.Popen(list(map(str, command)), text=True, **options)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def test_why_opens_with_the_verdict(recordings):
    text = stitch("why", "--input", recordings)
    assert re.match(r"p99 rose \d+.* ms; \d+% of it is ledger .* lock 0x.*held by compactor", text)
    assert re.search(r"state +final", text)
    (why,) = lines("why", "--input", recordings)
    assert why["range"]["from_ns"] == (START + 6) * 10**9
    assert sum(cause["ns"] for cause in why["causes"]) == pytest.approx(why["rise_ns"], rel=0.05)
    (shown,) = lines("show", "--input", recordings, why["causes"][0]["examples"][0])
    assert shown["blame"][0]["lock"] == why["causes"][0]["lock"]
    assert sum(step["ns"] for step in shown["path"]) == shown["latency_ns"]


def test_why_names_nothing_in_a_calm_range(recordings):
    flags = f"--range={START + 3}..2026-01-01T01:00:05.5+01:00", f"--baseline=..{START + 3}"
    (why,) = lines("why", "--input", recordings, *flags)
    assert why["causes"] == []
    assert why["range"]["to_ns"] - why["range"]["from_ns"] == 2_500_000_000


def test_requests_are_listed_once_each_and_add_up(recordings, requests):
    windows = lines("windows", "--input", recordings)
    assert len({request["id"] for request in requests}) == len(requests) > 5000
    assert len(requests) == sum(window["requests"] for window in windows)
    for request in requests:
        assert sum(request["tiers"].values()) == request["latency_ns"]
        assert sum(row["ns"] for row in request["blame"]) == request["latency_ns"]


@pytest.mark.parametrize("command", ["why", "stacks", "deep-audit"])
def test_an_answer_that_cannot_be_written_is_an_error(recordings, command):
    with open("/dev/full", "w") as full:
        done = subprocess.run([STITCH, command, "--input", recordings], stdout=full)
    assert done.returncode == 1


def test_requests_can_be_picked_by_latency(recordings, requests):
    ranked = sorted(requests, key=lambda request: (-request["latency_ns"], request["id"]))
    for count in (1, 700):
        assert lines("requests", "--input", recordings, "--slowest", count) == ranked[:count]
    slow = [request for request in requests if request["latency_ns"] >= 20_000_000]
    assert lines("requests", "--input", recordings, "--slower-than", "20ms") == slow != []


def test_requests_can_be_picked_by_entry_tier(cluster, requests):
    assert cluster.lines("requests", "--entry=gateway") == requests
    command = [STITCH, "requests", "--cluster", cluster.address, "--entry=ledger", "--json"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert not result.stdout and 'entered at tier "ledger"' in result.stderr


def test_traced_names_cannot_steer_the_terminal(cluster, requests):
    for command in (["why"], ["requests"], ["stacks"], ["show", requests[0]["id"]]):
        text = cluster.run(*command)
        assert "\\x1b[2J" in text and "\x1b" not in text, command


@pytest.mark.parametrize(
    "arguments, code, message",
    [
        (["why", "--range", "yesterday..now"], 2, "is not a time"),
        (["why", "--range", "-1m..-5m"], 2, "does not end after it begins"),
        (["why", "--percentile", "100"], 2, "between 0 and 100"),
        (["why", "--entry", "nothing"], 1, "they entered at: gateway"),
        (["requests", "--slowest", "0"], 2, "from 1 to"),
        (["show", "zz"], 2, "not a request id"),
        (["show", "0" * 24], 1, "there is no request"),
    ],
)
def test_bad_questions_get_the_same_error_everywhere(recordings, cluster, arguments, code, message):
    for source in (["--input", recordings], ["--cluster", cluster.address]):
        assert message in stitch(*arguments, *source, code=code)


def test_a_dead_address_is_passed_over(cluster, requests):
    dead = free_address()
    assert lines("requests", "--cluster", f"{dead},{cluster.address}") == requests
    assert dead in stitch("audit", "--cluster", dead, code=1)


def test_watch_keeps_answering(cluster):
    command = STITCH, "why", "--cluster", cluster.address, "--watch", "--json"
    with running(*command, stdout=subprocess.PIPE) as watch:
        assert [json.loads(watch.stdout.readline()) for _ in range(2)] == [cluster.json("why")] * 2


def test_the_api_mirrors_the_commands(cluster, requests):
    address = cluster.nodes[0].http
    span = f"{START + 6}..2026-01-01T01:00:09+01:00"
    for path, command in {
        "why": ["why"],
        f"why?percentile=95&range={span}": ["why", "--percentile=95", f"--range={span}"],
        "requests": ["requests"],
        f"requests/{requests[0]['id']}": ["show", requests[0]["id"]],
        "windows": ["windows"],
        "audit": ["audit"],
    }.items():
        assert get(address, f"/api/v1/{path}") == (200, cluster.run(*command, "--json")), path
    heatmap = json.loads(get(address, "/api/v1/heatmap?columns=7")[1])
    cells = [cell for column in heatmap["columns"] for cell in column["cells"]]
    assert sum(count for _, _, count in cells) == heatmap["requests"] == len(requests)


@pytest.mark.parametrize("query", ["", "percentile=99.9", "range=..", "entry=gateway"])
def test_every_interface_gives_the_same_verdict(recordings, cluster, query):
    flags = [f"--{query}"] if query else []
    why = cluster.json("why", *flags)
    for node in cluster.nodes:
        assert json.loads(get(node.http, f"/api/v1/why?{query}")[1]) == why
    (offline,) = lines("why", "--input", recordings, *flags)
    for verdict in why, offline:
        for cause in verdict["causes"]:
            del cause["examples"], cause["ns"], cause["via"]
    for cause in offline["causes"]:
        cause["share"] = pytest.approx(cause["share"], abs=0.01)
    assert why == offline


def test_the_api_refuses_clearly(cluster):
    address = cluster.nodes[0].http
    assert [get(address, path)[0] for path in ("/healthz", "/readyz", "/")] == [200] * 3
    for path, status in {"why?rnage=1": 400, "why?range=%f": 400, "who": 404}.items():
        got, body = get(address, f"/api/v1/{path}")
        assert got == status and json.loads(body)["error"]
    assert get(address, "/api/v1/why", "POST")[0] == 405
    assert get(address, "/api/v1/audit", Host="rebound.example:7500")[0] == 403
    assert get(address, "/api/v1/audit", Host="localhost:7500")[0] == 200
    assert get(address, "/api/v1/audit", Host="LOCALHOST:7500")[0] == 200


def test_a_token_is_needed_beyond_loopback_and_then_checked(recordings, tmp_path):
    assert "--token-file" in stitch("ui", "--input", recordings, "--http=0.0.0.0:0", code=2)
    (tmp_path / "token").write_text(TOKEN + "\n")
    flags = "--input", recordings, "--http=127.0.0.1:0", "--token-file", tmp_path / "token"
    with running(STITCH, "ui", *flags, stderr=subprocess.PIPE) as ui:
        address = re.search(r"http://(.*)/", ui.stderr.readline())[1]
        for path in ("/api/v1/audit", "/metrics"):
            assert get(address, path)[0] == 401
            assert get(address, path, Authorization=f"Bearer {TOKEN[:-1]}x")[0] == 401
            assert get(address, path, Authorization=f"Bearer {TOKEN}", Host="any.example")[0] == 200
        assert get(address, "/healthz")[0] == 200


@pytest.mark.parametrize(
    "text",
    [f"{'#' * 20}\n{TOKEN}", f"\ufeff{TOKEN}", f'"{TOKEN}"', f"{TOKEN} {TOKEN}", "a" * 1025],
    ids=["comment", "byte-order mark", "quotes", "two words", "too long"],
)
def test_a_token_file_holds_nothing_else(recordings, tmp_path, text):
    (tmp_path / "token").write_text(text)
    flags = "--input", recordings, "--http=127.0.0.1:0", "--token-file", tmp_path / "token"
    assert "only a token" in stitch("ui", *flags, code=2)


def test_a_trace_has_nested_slices_and_bound_arrows(recordings, requests):
    request = max(requests, key=lambda request: request["latency_ns"])
    events = json.loads(stitch("trace", "--input", recordings, request["id"]))["traceEvents"]
    tracks = {}
    for event in (event for event in events if event["ph"] == "X"):
        start, length = round(event["ts"] * 1000), round(event["dur"] * 1000)
        tracks.setdefault((event["pid"], event["tid"]), []).append((start, start + length))
    assert len(tracks) == len(request["hops"]) + 1
    for slices in tracks.values():
        for a, b in slices:
            assert not any(a < c < b < d for c, d in slices)
    arrows = [event for event in events if event["ph"] in "sf"]
    assert len(arrows) == 2 * (len(request["hops"]) - 1)
    for end in arrows:
        assert any(a <= round(end["ts"] * 1000) <= b for a, b in tracks[end["pid"], end["tid"]])


def test_stacks_hold_all_the_time(recordings, requests):
    stacks = [line.rsplit(" ", 1) for line in stitch("stacks", "--input", recordings).splitlines()]
    assert sum(int(ns) for _, ns in stacks) == sum(request["latency_ns"] for request in requests)
    assert any(re.match(r"gateway;order;ledger;\[lock\];.*compactor", stack) for stack, _ in stacks)


@contextmanager
def receiver(*replies, tls=None):
    """Answers with each (status, body) in turn, then with 200. Yields its URL and what it took."""
    pending, taken = list(replies), []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            status, answer = pending.pop(0) if pending else (200, b"")
            if status == 200:
                taken.append((self.path, self.headers, body))
            self.send_response(status)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield f"http{'s' if tls else ''}://127.0.0.1:{server.server_port}", taken
        finally:
            server.shutdown()


def decode_spans(body):
    """With OpenTelemetry's own decoder, which must also find no field that it does not know."""
    script = """
        const root = require("@opentelemetry/otlp-transformer/build/src/generated/root");
        const type = root.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
        const bytes = require("fs").readFileSync(0), message = type.decode(bytes);
        require("assert").equal(type.encode(message).finish().length, bytes.length);
        console.log(JSON.stringify(type.toObject(message, {longs: String, bytes: String})));"""
    decoded = subprocess.check_output(["node", "-e", script], input=body, cwd=TOOLS)
    for resource in json.loads(decoded)["resourceSpans"]:
        names = {
            a["key"]: a["value"].get("stringValue") for a in resource["resource"]["attributes"]
        }
        yield from ({**span, **names} for span in resource["scopeSpans"][0]["spans"])


SERVER, CLIENT = 2, 3


def test_otlp_spans_are_the_graphs(tools, cluster, requests):
    with receiver((503, b""), (429, b"")) as (url, taken):
        counts = json.loads(cluster.run("otlp", "--endpoint", url, "--header", "X-Key=a=b"))
    traces = {}
    for path, headers, body in taken:
        assert (path, headers["X-Key"]) == ("/v1/traces", "a=b")
        assert headers["Content-Type"] == "application/x-protobuf"
        assert len(body) < 2**20, "proxies refuse more"
    for span in decode_spans(b"".join(body for *_, body in taken)):  # Messages merge.
        traces.setdefault(base64.b64decode(span["traceId"]).hex(), {})[span["spanId"]] = span
    assert len(traces) == len(requests)
    assert counts == {"sent": sum(map(len, traces.values())), "rejected": 0}
    for request in requests:
        spans, hops = traces[request["id"].zfill(32)], request["hops"]
        (root,) = (span for span in spans.values() if "parentSpanId" not in span)
        assert int(root["startTimeUnixNano"]) == request["start_ns"]
        assert int(root["endTimeUnixNano"]) == request["start_ns"] + request["latency_ns"]
        assert root["service.name"] == hops[0]["tier"] and root["events"]
        children = [span for span in spans.values() if span is not root and span["kind"] == SERVER]
        for span in spans.values():
            assert span is root or spans[span["parentSpanId"]]["kind"] != span["kind"]
        edges = [(spans[span["parentSpanId"]]["host.name"], span["host.name"]) for span in children]
        assert sorted(edges) == sorted((hops[h["parent"]]["host"], h["host"]) for h in hops[1:])


def test_otlp_counts_what_is_refused_and_gives_up_on_the_dead(cluster):
    command = "otlp", "--cluster", cluster.address, "--slower-than=30ms", "--endpoint"
    with receiver(*[(500, b"\x12\x08no quota")] * 1000) as (url, taken):
        output = stitch(*command, url, code=1)
        assert '"sent":0' in output and "no quota" in output and taken == []
    with receiver((200, b"\x0a\x02\x08\x02")) as (url, _):
        assert '"rejected":2' in stitch(*command, url, code=1)
    dead = f"http://{free_address()}"
    assert "takes no spans" in stitch(*command, dead, "--patience=1s", code=1)


def test_otlp_follows_the_standard_variables(tools, cluster, otel):
    def send(*flags, **variables):
        otel(**variables)
        taken.clear()
        stitch("otlp", "--cluster", cluster.address, "--slower-than=30ms", *flags)
        return taken[-1]

    with receiver() as (url, taken):
        assert send(ENDPOINT=url, TRACES_ENDPOINT="")[0] == "/v1/traces"
        assert send(ENDPOINT=f"{url}/otlp/")[0] == "/otlp/v1/traces"
        assert send(ENDPOINT=f"{url}/otlp", TRACES_ENDPOINT=url)[0] == "/"
        assert send(f"--endpoint={url}/a", TRACES_ENDPOINT=url, PROTOCOL="grpc")[0] == "/a"
        plain = sorted(body for *_, body in taken)
        headers = "Authorization = Basic%20YQ==, X-A=1%2C2,X-B=3"
        _, got, _ = send("--header=X-B=4", ENDPOINT=url, HEADERS=headers, COMPRESSION="gzip")
        assert (got["Authorization"], got["X-A"], got.get_all("X-B")) == (
            "Basic YQ==",
            "1,2",
            ["4"],
        )
        assert got["Content-Encoding"] == "gzip"
        assert sorted(gzip.decompress(body) for *_, body in taken) == plain


def test_otlp_refuses_bad_variables_and_obeys_the_timeout(cluster, otel):
    command = "otlp", "--cluster", cluster.address, "--slower-than=30ms", "--patience=1ms"
    assert "give --endpoint" in stitch(*command, code=2)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        url = f"https://127.0.0.1:{silent.getsockname()[1]}"
        for name, value, complaint in (
            ("PROTOCOL", "grpc", "http/protobuf"),
            ("TRACES_TIMEOUT", "5s", "TRACES_TIMEOUT"),
            ("COMPRESSION", "zip", "gzip or none"),
            ("HEADERS", "secret", "NAME=VALUE"),
            ("HEADERS", "a=secret%0D%0Ab", "one line"),
            ("CERTIFICATE", ROOT, "not a file"),
            ("CERTIFICATE", __file__, "cannot use the certificates"),
            ("CLIENT_KEY", __file__, "go together"),
        ):
            otel(ENDPOINT=url, **{name: value})
            output = stitch(*command, code=2)
            assert complaint in output and "secret" not in output
        otel(ENDPOINT=url, TIMEOUT=50)
        result = subprocess.run([STITCH, *command], capture_output=True, text=True, timeout=9)
        assert "timeout" in result.stderr


def test_otlp_checks_and_shows_certificates(cluster, tmp_path, otel):
    make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=receiver -keyout key -out cert"
    names = "-addext", "subjectAltName=IP:127.0.0.1"
    subprocess.run([*make.split(), *names], cwd=tmp_path, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "cert", tmp_path / "key")
    server_names = set()
    tls.sni_callback = lambda _socket, name, _context: server_names.add(name)
    with receiver(tls=tls) as (url, taken):
        command = "otlp", "--cluster", cluster.address, "--slower-than=30ms", "--endpoint", url
        assert "verify failed" in stitch(*command, "--patience=1ms", code=1)
        assert taken == []
        assert json.loads(stitch(*command, "--ca-file", tmp_path / "cert"))["sent"] > 0
        tls.load_verify_locations(cert := tmp_path / "cert")
        tls.verify_mode = ssl.CERT_REQUIRED
        otel(CERTIFICATE=cert)
        assert "takes no spans" in stitch(*command, "--patience=1ms", code=1)
        otel(CERTIFICATE=cert, CLIENT_CERTIFICATE=cert, CLIENT_KEY=tmp_path / "key")
        assert json.loads(stitch(*command))["sent"] > 0
    assert server_names == {None}


def test_a_dead_receiver_holds_up_nothing_and_misses_nothing(tools, recordings, requests, tmp_path):
    stuck = threading.Event()

    class Gate(http.server.BaseHTTPRequestHandler):
        traces = set()

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            stuck.wait()
            self.traces.update(span["traceId"] for span in decode_spans(body))
            self.send_response(200)
            self.end_headers()

    slow = sum(request["latency_ns"] >= 30_000_000 for request in requests)
    with Cluster(tmp_path, nodes=1) as cluster, http.server.HTTPServer(
        ("127.0.0.1", 0), Gate
    ) as gate:
        threading.Thread(target=gate.serve_forever, args=[0.05], daemon=True).start()
        flags = "--follow", "--range=0..", "--slower-than=30ms", "--cluster", cluster.address
        with running(STITCH, "otlp", *flags, f"--endpoint=http://127.0.0.1:{gate.server_port}"):
            try:
                cluster.json("replay", "--speed", "max", str(recordings))
                assert cluster.settle()["balanced"]
            finally:
                stuck.set()
            wait_until(lambda: len(Gate.traces) == slow, "every slow request to arrive")
        gate.shutdown()
