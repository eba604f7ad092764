"""Two causes that only the kernel can tell, from a real server to the sentence of `why`."""

import contextlib
import http.client
import json
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from tracing import Task

from lab.rig.programs import STITCH
from lab.suite.middle import build_go
from tests.recorded import FORMS, unpack

PYTHON = """
import http.server, select, socket, sys
resolver = "127.0.0.1", int(sys.argv[1])
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        if self.path != "/":
            with socket.socket(type=socket.SOCK_DGRAM) as asker:
                asker.sendto(self.path.encode(), resolver)
                select.select([asker], [], [])
                asker.recv(99)
        self.wfile.write(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n")
server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
server.serve_forever()
"""

GO = """package main

import ("fmt"; "net"; "net/http"; "os")

func main() {
    listener, _ := net.Listen("tcp", "127.0.0.1:0")
    fmt.Println(listener.Addr().(*net.TCPAddr).Port)
    http.Serve(listener, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
        if request.URL.Path != "/" {
            asker, _ := net.Dial("udp", "127.0.0.1:"+os.Args[1])
            defer asker.Close()
            asker.Write([]byte(request.URL.Path))
            asker.Read(make([]byte, 99))
        }
    }))
}
"""


def server_command(language, folder):
    if language == "python":
        return [sys.executable, "-c", PYTHON]
    (folder / "main.go").write_text(GO)
    return [build_go(folder, folder / "asker")]


def answer(resolver):
    while True:
        question, asker = resolver.recvfrom(99)
        time.sleep(0.03 if question == b"/slow" else 0)
        resolver.sendto(b"!", asker)


@contextlib.contextmanager
def holding(file: Path, on: str, off: str):
    file.write_text(on)
    yield
    file.write_text(off)


@contextlib.contextmanager
def stopping(server):
    server.send_signal(signal.SIGSTOP)
    yield
    server.send_signal(signal.SIGCONT)


def ask(*arguments):
    return subprocess.run([STITCH, *map(str, arguments)], check=True, capture_output=True).stdout


def play(record, cgroup, command, folder):
    old, new = cgroup("freezer"), cgroup("cgroup2")
    with contextlib.ExitStack() as stack:
        resolver = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        resolver.bind(("127.0.0.1", 0))
        Task(answer, resolver)
        port = resolver.getsockname()[1]
        server = stack.enter_context(
            subprocess.Popen([*command, str(port)], stdout=subprocess.PIPE)
        )
        stack.callback(server.kill)
        connection = http.client.HTTPConnection("127.0.0.1", int(server.stdout.readline()))
        for group in old, new:
            (group / "cgroup.procs").write_text(str(server.pid))
        stack.enter_context(record("--pid", server.pid))

        def visit(path, hold=None):
            with hold() if hold else contextlib.nullcontext():
                time.sleep(0.01 if hold else 0.002)
                connection.request("GET", path)
                time.sleep(0.03 if hold else 0)
            connection.getresponse().read()

        def phase(path, hold=None, seconds=1.6):
            begin = time.time()
            while time.time() < begin + seconds:
                visit(path, hold)
            return f"{begin + 0.5:.3f}..{begin + seconds - 0.5:.3f}"

        phase("/fast", seconds=0.5)
        calm = phase("/fast")
        phases = [
            ("a frozen cgroup", lambda: holding(old / "freezer.state", "FROZEN", "THAWED")),
            ("a frozen cgroup", lambda: holding(new / "cgroup.freeze", "1", "0")),
            ("a stop signal or a debugger", lambda: stopping(server)),
        ]
        stops = [(reason, phase("/fast", hold)) for reason, hold in phases]
        slow = phase("/slow")
    (folder / "facts.json").write_text(json.dumps([port, calm, stops, slow]))


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("language", ["python", "go"])
def test_freezers_signals_and_a_slow_resolver_are_named(record, cgroup, tmp_path, language, form):
    def run(folder):
        play(record, cgroup, server_command(language, folder), folder)

    unpack(f"stops_in_{language}", tmp_path, run) if form == "recorded" else run(tmp_path)
    port, calm, stops, slow = json.loads((tmp_path / "facts.json").read_text())

    def why(span):
        flags = f"--input={tmp_path}", f"--range={span}", f"--baseline={calm}"
        verdict = json.loads(ask("why", "--json", "--percentile=50", *flags))
        assert verdict["causes"], verdict["verdict"]
        return verdict["causes"][0], verdict["verdict"]

    for reason, span in stops:
        cause, text = why(span)
        assert (cause["kind"], cause.get("reason")) == ("throttled", reason), text
        assert f"stopped, because of {reason}" in text and "quota" not in text
    cause, text = why(slow)
    assert (cause["kind"], cause.get("peer")) == ("external", f"127.0.0.1:{port}"), text
    assert f"the untraced peer 127.0.0.1:{port}" in text


def test_a_parent_that_waits_in_vfork_is_not_frozen(record, tmp_path):
    source = b"#include <unistd.h>\nint main() { if (!vfork()) usleep(50000), _exit(0); }"
    subprocess.run(["clang-19", "-xc", "-", "-o", tmp_path / "parent"], input=source, check=True)
    trace = record("--", tmp_path / "parent").finish()
    (fork,) = trace.find(type="fork")
    offs = {event["off"] for event in trace.find(type="switch_out", thread=fork["thread"])}
    assert "sleeping" in offs and "throttled" not in offs
