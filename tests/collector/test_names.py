"""The rule for names in docs/privacy.md, on real programs whose users are named to defeat it."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import urllib.request

from test_privacy import unpacked
from tracing import family_of

from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until

SERVER = """
import ctypes, http.server, json, threading
ROUTES = ["/kestrel/quote", "/users/login", "/osprey", "/merlin", "/harrier"]
def idle(name):
    ctypes.CDLL(None).prctl(15, name.encode())
    while not threading.Event().wait(0.05):
        pass
for name in "zorblax-1", "pdf " + json.load(open("users.json"))[0].strip("/"):
    threading.Thread(target=idle, args=[name], daemon=True).start()
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n")
server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
server.serve_forever()
"""


@contextlib.contextmanager
def running(folder, *command):
    """Yields the process and its first line."""
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process, process.stdout.readline()
        finally:
            process.kill()


def ask(recording, *question):
    out = subprocess.check_output([STITCH, *question, "--input", recording, "--json"])
    return [json.loads(line) for line in out.splitlines()]


def has_text(recorder, text):
    return text.encode() in unpacked(recorder.path.read_bytes())


def test_literals_of_the_code_leave_as_routes_but_not_as_users(record, tmp_path):
    others = [f"q{first}{second}vix" for first in "abcdefgh" for second in "abcdefgh"]
    (tmp_path / "users.json").write_text(json.dumps(["/wilhelmina"]))
    (tmp_path / "shop.py").write_text(SERVER)
    with running(tmp_path, sys.executable, "shop.py", "users.json") as (server, port):
        address = "127.0.0.1", int(port)
        with record("--pid", server.pid) as recorder, socket.create_connection(address) as client:
            made = []

            def get(path):
                client.sendall(f"GET {path} HTTP/1.1\r\n\r\n".encode())
                assert client.recv(99).startswith(b"HTTP/1.1 200")
                made.append(path)

            def is_named(path):
                get(path)
                return has_text(recorder, f"GET {path}")

            for user in (others + ["osprey", "merlin", "harrier", "bill", "admin"]) * 10:
                get(f"/users/{user}")
                get(f"/shops/{user}/cart")
                get("/wilhelmina/cart")
            wait_until(lambda: is_named("/kestrel/quote"), "that name")
            wait_until(lambda: is_named("/users/login"), "that name")
            get("/users/login/orders")
            wait_until(lambda: has_text(recorder, "zorblax-1"), "that name")
    trace = recorder.trace
    sent = unpacked(recorder.path.read_bytes())
    planted = [*others, "osprey", "merlin", "harrier", "/bill", "/admin", "wilhelmina", "login/"]
    assert not [word for word in planted if word.encode() in sent]
    assert "pdf *" in {thread["name"] for thread in trace.of("thread")}
    rows = ask(recorder.path, "services", "--tier", *trace.traced("tier"))
    calls = {row["operation"]: row["calls"] for row in rows}
    assert calls["GET /kestrel/quote"] == made.count("/kestrel/quote")
    # The first ten shops could have been routes, and have ids.
    assert calls["GET /shops/*/cart"] == made.count("/wilhelmina/cart") - 10
    listed = ask(recorder.path, "requests", "--endpoint", "GET /kestrel/quote")
    assert len(listed) == made.count("/kestrel/quote")


def test_neither_settings_nor_another_program_vouch_for_a_word(record, tmp_path):
    (tmp_path / "users.json").write_text('["a"]')
    (tmp_path / "settings.py").write_text('HOOK = "/wilhelmina"')
    (tmp_path / "admin.py").write_text(SERVER + 'ROUTE = "/ottoline"')
    (tmp_path / "shop.py").write_text(SERVER)
    both = f"{sys.executable} admin.py > port & {sys.executable} -m shop -c settings.py; wait"

    def get(port, path):
        urllib.request.urlopen(f"http://127.0.0.1:{int(port)}{path}").close()

    def is_named(path):
        get(port, "/hooks/wilhelmina")
        get((tmp_path / "port").read_text(), path)
        return has_text(recorder, f"GET {path}")

    with running(tmp_path, "sh", "-c", both) as (shell, port), contextlib.ExitStack() as ends:
        for server in family_of(shell.pid)[1:]:
            ends.callback(os.kill, server, signal.SIGKILL)
        wait_until((tmp_path / "port").read_text, "the other server")
        with record("--pid", shell.pid) as recorder:
            wait_until(lambda: is_named("/reports/ottoline"), "that name")
            for path in ["/shops/ottoline", "/hooks/wilhelmina"] * 40:
                get(port, path)
    assert has_text(recorder, "GET /shops/* #") and has_text(recorder, "GET /hooks/* #")
    assert not has_text(recorder, "/shops/ottoline") and not has_text(recorder, "wilhelmina")


JAVA = """
public class Shop {
  public static void main(String[] arguments) throws Exception {
    String user = new String(Shop.class.getResourceAsStream("users.txt").readAllBytes());
    for (String name : new String[] {"zorblax-1", "pdf " + user}) {
      new Thread(() -> {
        while (true) java.util.concurrent.locks.LockSupport.parkNanos(50_000_000);
      }, name).start();
    }
    System.out.println();
  }
}
"""


def test_a_jars_classes_name_threads_and_its_data_does_not(record, tmp_path):
    (tmp_path / "Shop.java").write_text(JAVA)
    (tmp_path / "users.txt").write_text("wilhelmina")
    subprocess.run(["javac", "Shop.java"], cwd=tmp_path, check=True)
    packed = ["Shop.class", "users.txt"]
    subprocess.run(["jar", "cfe", "shop.jar", "Shop", *packed], cwd=tmp_path, check=True)
    (tmp_path / "Shop.class").unlink()
    with running(tmp_path, "java", "-jar", "shop.jar") as (server, _):
        with record("--pid", server.pid) as recorder:
            wait_until(lambda: has_text(recorder, "zorblax-1"), "that name")
    names = {thread["name"] for thread in recorder.trace.of("thread")}
    assert {name for name in names if name.startswith("pdf")} == {"pdf *"}


JAVA_SERVER = """
public class Main {
  public static void main(String[] none) throws Exception {
    var address = new java.net.InetSocketAddress("127.0.0.1", 0);
    var server = com.sun.net.httpserver.HttpServer.create(address, 50);
    server.createContext("ROUTE", call -> { call.sendResponseHeaders(200, -1); call.close(); });
    server.start();
    System.out.println(server.getAddress().getPort());
  }
}
"""


def test_one_jvm_does_not_vouch_for_another(record, tmp_path):
    for folder, route in ("admin", "/reports/ottoline"), ("shop", "/"):
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "Main.java").write_text(JAVA_SERVER.replace("ROUTE", route))
        subprocess.run(["javac", "Main.java"], cwd=tmp_path / folder, check=True)
    (tmp_path / "port").touch()
    both = "(cd admin; exec java Main > ../port) & (cd shop; exec java Main) & wait"

    def get(port, path):
        urllib.request.urlopen(f"http://127.0.0.1:{int(port)}{path}").close()

    def is_named(path):
        get(port, "/")
        get((tmp_path / "port").read_text(), path)
        return has_text(recorder, f"GET {path}")

    with running(tmp_path, "sh", "-c", both) as (shell, port), contextlib.ExitStack() as ends:
        wait_until((tmp_path / "port").read_text, "the other server")
        for server in family_of(shell.pid)[1:]:
            ends.callback(os.kill, server, signal.SIGKILL)
        with record("--pid", shell.pid) as recorder:
            wait_until(lambda: is_named("/reports/ottoline"), "that name")
            for _ in range(200):
                get(port, "/shops/ottoline")
    assert has_text(recorder, "GET /shops/* #") and not has_text(recorder, "/shops/ottoline")
