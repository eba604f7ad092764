"""Endpoints and statuses inside Go's crypto/tls, however the program wraps its connections."""

import http.client
import socket
import ssl
import subprocess
from collections import Counter
from pathlib import Path

import pytest
import tls_servers

from lab.grade.product import Source
from lab.rig.network import free_port, listening
from lab.rig.processes import running
from lab.rig.waiting import wait_until
from lab.suite.middle import build_go


@pytest.mark.parametrize(
    "toolchain, wrapping",
    [("current", "none"), ("current", "plain"), ("current", "wider"), ("debian", "wider")],
)
def test_go_tls_is_read_through_a_programs_wrappers(record, tmp_path, toolchain, wrapping):
    program = build_go(Path(__file__).with_name("wrapped_tls"), tmp_path / "proxy", toolchain)
    subprocess.run(tls_servers.MAKE_PEM.split(), cwd=tmp_path, check=True, capture_output=True)
    port = free_port()
    with running([program, wrapping, port, tmp_path / tls_servers.PEM]) as server:
        wait_until(lambda: listening(port), "the server")
        with record("--pid", server.pid) as recorder:
            socket.create_connection(("127.0.0.1", port)).close()  # It gets probes once it runs.
            assert "following the goroutines" in recorder.process.stderr.readline()
            context = ssl._create_unverified_context()
            links = [http.client.HTTPSConnection("127.0.0.1", port, context=context) for _ in "ab"]
            for _ in range(10):
                for link, path in zip(links, ("/users", "/items")):
                    link.request("GET", path)
                    link.getresponse().read()
    requests = Source("--input", str(recorder.path)).lines("requests")
    seen = Counter((each.get("endpoint"), each.get("failed")) for each in requests)
    assert seen == {("GET /users", True): 10, ("GET /items", False): 10}
