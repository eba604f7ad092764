"""What the chart and the unit need of a collector: readiness, and programs that it leaves alone."""

import http.client
import os
import shutil
import socket
import ssl
import subprocess
from pathlib import Path

import pytest
import tls_servers

from lab.grade.product import Source
from lab.rig.network import free_address, free_port, listening
from lab.rig.processes import running
from lab.rig.programs import STITCH, run
from lab.rig.waiting import wait_until
from lab.suite.middle import build_go


@pytest.mark.parametrize("abstract", [False, True])
def test_it_is_ready_only_while_it_traces(tmp_path, abstract):
    spool, name = tmp_path / "spool", f"@{tmp_path}" if abstract else f"{tmp_path}/notify"
    spool.mkdir()

    def ready():
        return run(STITCH, "ready", f"--spool={spool}").returncode

    assert ready() == 1
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(name.replace("@", "\0"))
        manager.settimeout(120)
        flags = f"--cluster={free_address()}", f"--spool={spool}", f"--pid={os.getpid()}"
        options = {"env": os.environ | {"NOTIFY_SOCKET": name}, "stderr": subprocess.PIPE}
        with running([STITCH, "collect", *flags], **options) as collector:
            assert manager.recv(99) == b"READY=1"
            os.set_blocking(collector.stderr.fileno(), False)
            assert b"tracing as host" in os.read(collector.stderr.fileno(), 1 << 16)
            assert ready() == 0
    assert ready() == 1


def test_other_copies_of_stitch_and_its_etcd_are_left_out(cgroup, record, tmp_path):
    group = cgroup("cgroup2")
    unit = group / "stitch-etcd.service"
    unit.mkdir()
    for name in "stitch", "stitch-etcd", "stitches", "etcd", "in-the-unit":
        shutil.copy("/bin/sleep", tmp_path / name)
    try:
        with record("--cgroup", group, "--tier-by-program") as recorder:
            for program in tmp_path.glob("*"):
                if program.suffix != ".stitch":
                    place = unit if program.name == "in-the-unit" else group
                    subprocess.run(
                        f"echo $$ > {place}/cgroup.procs; exec {program} 0.01", shell=True
                    )
    finally:
        unit.rmdir()
    assert recorder.trace.traced("tier") - {"sh", "dash"} == {"stitches", "etcd"}


@pytest.mark.parametrize("glob, agent", [("prox?", True), ("node-ag*", True), ("other", False)])
def test_an_agent_gets_no_probe_and_serves_no_request(cgroup, record, tmp_path, glob, agent):
    program = build_go(Path(__file__).with_name("wrapped_tls"), tmp_path / "proxy")
    subprocess.run(tls_servers.MAKE_PEM.split(), cwd=tmp_path, check=True, capture_output=True)
    port, unit = free_port(), cgroup("cgroup2") / "node-agent.service"
    unit.mkdir()
    try:
        with running([program, "none", port, tmp_path / tls_servers.PEM]) as server:
            wait_until(lambda: listening(port), "the server")
            (unit / "cgroup.procs").write_text(str(server.pid))
            with record("--pid", server.pid, f"--agent={glob}") as recorder:
                if not agent:
                    assert "following the goroutines" in recorder.process.stderr.readline()
                context = ssl._create_unverified_context()
                link = http.client.HTTPSConnection("127.0.0.1", port, context=context)
                for _ in range(20):
                    link.request("GET", "/users")
                    link.getresponse().read()
                    subprocess.run(["sleep", "0.1"])
    finally:
        unit.rmdir()
    requests = Source("--input", str(recorder.path)).lines("requests", "--origin=all")
    assert [one.get("endpoint") for one in requests] == ["GET /users"] * (0 if agent else 20)
    assert "goroutines" not in recorder.log and "not seen" not in recorder.log


@pytest.mark.parametrize("glob, origin", [("checker", "internal"), ("other", "outside")])
def test_an_agents_health_check_is_no_users_request(record, tmp_path, glob, origin):
    shutil.copy(shutil.which("curl"), tmp_path / "checker")
    port = free_port()
    serve = ["busybox", "httpd", "-f", "-p", f"127.0.0.1:{port}", "-h", tmp_path]
    with record(f"--agent={glob}") as recorder, running(serve):
        wait_until(lambda: listening(port), "the server")
        run(tmp_path / "checker", f"http://127.0.0.1:{port}/")
    (request,) = Source("--input", str(recorder.path)).lines("requests", "--origin=all")
    assert request["origin"] == origin
