"""Frames from inside TLS, by probes in OpenSSL."""

import json
import re
import select
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
import tls_servers

from lab.guest.boot import REPOSITORY
from lab.rig.network import free_address, is_listening
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until

STREAMS = 60
BEGINS, ENDS, LOST = 1, 2, 32
SECRET = "4111111111111111"
# It reads late, so the server's socket fills and SSL_write has to be tried again.
CLIENT = f"""
    const settings = {{initialWindowSize: 1 << 24}};
    const options = {{rejectUnauthorized: false, settings}};
    const session = require("http2").connect(process.argv[1], options);
    let left = {STREAMS};
    session.on('connect', () => {{
      session.setLocalWindowSize(1 << 30);
      for (let i = 0; i < {STREAMS}; i++) {{
        session.request({{':path': i % 2 ? '/large' : '/small', card: '{SECRET}'}})
            .resume().on('end', () => --left || session.close());
      }}
      setTimeout(() => {{ for (const end = Date.now() + 200; Date.now() < end;); }}, 5);
    }});"""


def test_nginx_shows_each_stream_once_though_writes_are_tried_again(record, tmp_path):
    address, pem = free_address(), tmp_path / "key.pem"
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=lab".split()
    subprocess.run([*request, "-keyout", pem, "-out", pem], check=True, capture_output=True)
    (tmp_path / "small").write_text(SECRET)
    (tmp_path / "large").write_text(SECRET * 20_000)
    (tmp_path / "nginx.conf").write_text(
        f"""daemon off; master_process off; pid {tmp_path}/pid; events {{}}
        http {{ access_log off; server {{
          listen {address} ssl http2 sndbuf=32k; root {tmp_path};
          ssl_certificate {pem}; ssl_certificate_key {pem};
        }} }}"""
    )
    with record("--", "/usr/sbin/nginx", "-e", "stderr", "-c", tmp_path / "nginx.conf") as recorder:
        assert "reading frames inside TLS" in recorder.process.stderr.readline()
        wait_until(lambda: is_listening(address), "nginx")
        subprocess.run(["node", "-e", CLIENT, f"https://{address}"], check=True, timeout=60)
    trace = recorder.trace
    assert [event for event in trace.find(type="exit", op="write") if event.get("value", 0) < 0]
    frames = trace.find(type="frame")
    assert not [frame for frame in frames if frame["bits"] & LOST]
    for op in "read", "write":
        for edge in BEGINS, ENDS:
            streams = [f.get("value") for f in frames if f["op"] == op and f["bits"] & edge]
            assert sorted(streams) == list(range(1, 2 * STREAMS, 2)), (op, edge)
    assert SECRET not in str(trace.lines)


@pytest.mark.parametrize(
    "server",
    [
        "threads",
        "asyncio",
        "node",
        "threads with a current OpenSSL",
        "anyio",
        "anyio with a current OpenSSL",
    ],
)
def test_each_request_has_its_own_endpoint_and_status(record, tmp_path, monkeypatch, server):
    monkeypatch.chdir(tmp_path)
    subprocess.run(tls_servers.MAKE_PEM.split(), check=True, capture_output=True)
    port = int(free_address().partition(":")[2])
    command = [sys.executable, tls_servers.__file__, server.split()[0]]
    if server == "node":
        command = ["node", "-e", tls_servers.NODE]
    if "current" in server:
        subprocess.run([REPOSITORY / "tools/fetch-current", "openssl"], check=True)
        command = ["env", f"LD_LIBRARY_PATH={REPOSITORY}/build/test-tools/openssl/lib", *command]
    with subprocess.Popen([*command, str(port)]) as process:
        try:
            wait_until(lambda: subprocess.getoutput(f"ss -Hltn sport = {port}"), "the server")
            with record("--name-routes", "--pid", process.pid) as recorder:
                assert "reading frames inside TLS" in recorder.process.stderr.readline()
                tls_servers.call(port)
        finally:
            process.kill()
    lines = subprocess.check_output([STITCH, "requests", "--json", "--input", recorder.path])
    tls_servers.check(map(json.loads, lines.splitlines()), port)


def test_a_forked_worker_that_waits_at_a_pipe_gets_probes(record):
    script = "import os, socket, ssl; s = socket.socket(); os.read(0, 1); os.fork(); os.read(0, 1)"
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, bufsize=0) as pool:
        with record("--pid", pool.pid) as recorder:
            pool.stdin.write(b"\n")
            assert select.select([recorder.process.stderr], [], [], 60)[0]
            assert "reading frames inside TLS" in recorder.process.stderr.readline()


def has_probes(pid):
    """A breakpoint gives the process its own copy of a page of the library's code."""
    maps = Path(f"/proc/{pid}/smaps").read_text()
    return re.search(r"r-xp [^\n]*/libssl.*?Anonymous: +(\d+)", maps, re.S)[1] != "0"


def python(script):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    return subprocess.Popen([sys.executable, "-uc", f"import os, socket, ssl\n{script}"], **pipes)


def test_many_idle_workers_that_wait_to_be_handed_connections_all_get_probes(record):
    script = """listener, (ours, theirs) = socket.socket(), socket.socketpair()
os.read(0, 1)
for _ in range(40):
    if (worker := os.fork()) == 0:
        listener.close(); ours.close(); theirs.recvmsg(1); os._exit(0)
    print(worker)
os.read(0, 1)"""
    with python(script) as pool, record("--pid", pool.pid):
        pool.stdin.write(b"\n")
        workers = [int(pool.stdout.readline()) for _ in range(40)]
        wait_until(lambda: all(map(has_probes, workers)), "probes in each worker")


def test_a_process_that_uses_tls_gets_probes_wherever_it_waits(record):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        script = f"""context = ssl._create_unverified_context()
while os.read(0, 1):
    plain = socket.create_connection({listener.getsockname()})
    with context.wrap_socket(plain, do_handshake_on_connect=False) as link:
        link.setblocking(False)
        try: link.do_handshake()
        except OSError: pass"""
        with python(script) as client, record("--pid", client.pid):

            def greets_with_probes():
                client.stdin.write(b"\n")
                with listener.accept()[0] as link:
                    assert link.recv(999)
                time.sleep(0.5)  # A second of CPU time would earn it probes too.
                return has_probes(client.pid)

            listener.settimeout(60)
            wait_until(greets_with_probes, "probes")


@pytest.mark.parametrize("change", ["os.chroot('.')", "os.remove('libssl.so.3')"])
def test_the_library_is_found_after_a_chroot_or_an_update(record, tmp_path, change):
    shutil.copy("/usr/lib/x86_64-linux-gnu/libssl.so.3", tmp_path)
    script = f"import os, ssl, time\n{change}\nprint()\nwhile True: time.sleep(0.01)"
    command = ["env", f"LD_LIBRARY_PATH={tmp_path}", sys.executable, "-uc", script]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as server:
        try:
            server.stdout.readline()
            with record("--pid", server.pid) as recorder:
                assert "reading frames inside TLS" in recorder.process.stderr.readline()
        finally:
            server.kill()
