"""Endpoints and statuses inside Go's crypto/tls, however the program wraps its connections."""

import http.client
import os
import select
import signal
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


@pytest.mark.parametrize("scope", ["pid", "cgroup"])
def test_a_go_server_that_does_not_run_has_probes_for_its_first_request(
    cgroup, record, tmp_path, scope
):
    program = build_go(Path(__file__).with_name("wrapped_tls"), tmp_path / "proxy")
    subprocess.run(tls_servers.MAKE_PEM.split(), cwd=tmp_path, check=True, capture_output=True)
    port, group = free_port(), cgroup("cgroup2")
    with running([program, "none", port, tmp_path / tls_servers.PEM]) as server:
        wait_until(lambda: listening(port), "the server")
        (group / "cgroup.procs").write_text(str(server.pid))
        server.send_signal(signal.SIGSTOP)
        os.waitpid(server.pid, os.WUNTRACED)
        with record(f"--{scope}", server.pid if scope == "pid" else group) as recorder:
            assert select.select([recorder.process.stderr], [], [], 30)[0]
            assert "following the goroutines" in recorder.process.stderr.readline()
            recorder.freeze()
            server.send_signal(signal.SIGCONT)
            context = ssl._create_unverified_context()
            link = http.client.HTTPSConnection("127.0.0.1", port, context=context)
            link.request("GET", "/users")
            link.getresponse().read()
    (request,) = Source("--input", str(recorder.path)).lines("requests")
    assert (request.get("endpoint"), request.get("failed")) == ("GET /users", True)
