"""One request to a Java server with virtual threads must not end the stitchers.

The server starts a stream of events, and then reads the request's body, which takes 0.3 s to come.
The client leaves after 12 s. Meanwhile other requests sleep for 5 ms. By default this replays what
a real collector recorded of that. With JAVA=path/to/java (21 or later) it runs the server under
`stitch collect`, and RECORD=FILE records it instead. With CONTROL=1 the body comes at once.
NODES sets the number of stitchers. WIPE=1 ends by emptying the dead ones' folders, up to twice.
"""

import os
import shutil
import socket
import threading
import time
from pathlib import Path

from lab.rig.programs import STITCH
from tests.live.support.stitchers import (
    CONTROL,
    DIR,
    Cluster,
    log,
    log_of,
    must,
    need,
    spawn,
    until,
    verdict,
    within,
)

NODES = int(os.environ.get("NODES", 3))
SERVER = r"""
import com.sun.net.httpserver.*;
import java.net.*;
import java.util.concurrent.*;

public class Shop {
  static void nap(int ms) { try { Thread.sleep(ms); } catch (InterruptedException e) {} }
  public static void main(String[] args) throws Exception {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 9000), 100);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/quit", exchange -> System.exit(0));
    server.createContext("/page", exchange -> {
      nap(5);
      exchange.sendResponseHeaders(200, 2);
      exchange.getResponseBody().write("ok".getBytes());
      exchange.close();
    });
    server.createContext("/chat", exchange -> {
      nap(5);
      exchange.getResponseHeaders().add("Content-Type", "text/event-stream");
      exchange.sendResponseHeaders(200, 0);
      var out = exchange.getResponseBody();
      out.write("data: started\n\n".getBytes());
      out.flush();
      exchange.getRequestBody().readAllBytes();
      while (true) { nap(1000); out.write("data: word\n\n".getBytes()); out.flush(); }
    });
    server.start();
  }
}
"""


def connect():
    link = socket.create_connection(("127.0.0.1", 9000))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def browse(until_time):
    link = connect()
    while time.monotonic() < until_time:
        link.sendall(b"GET /page HTTP/1.1\r\nHost: shop\r\n\r\n")
        while not link.recv(1000).endswith(b"ok"):
            pass
        time.sleep(0.05)


def serve_and_ask(*collector):
    (DIR / "Shop.java").write_text(SERVER)
    java = os.environ["JAVA"], "-Dsun.net.httpserver.nodelay=true", "Shop.java"
    traced = spawn("shop", STITCH, *collector, "--host=shop", "--tier=shop", "--", *java, cwd=DIR)
    until(60, lambda: ":9000" in must("ss", "-ltn"), "the server")
    time.sleep(2)
    threading.Thread(target=browse, args=[time.monotonic() + 4], daemon=True).start()
    time.sleep(2)
    link, head = connect(), b"POST /chat HTTP/1.1\r\nHost: shop\r\nContent-Length: 2000\r\n\r\n"
    link.sendall(head + b"x" * (2000 if CONTROL else 1000))
    time.sleep(0.3)
    link.sendall(b"" if CONTROL else b"x" * 1000)
    time.sleep(12)
    link.recv(10000)
    link.close()
    time.sleep(2)
    return traced


def dead():
    return {i: node.returncode for i, node in cluster.node.items() if node.poll() is not None}


def restart():
    for i in dead():
        cluster.start(i)
    within(25, lambda: len(dead()) >= NODES - 1)
    time.sleep(3)
    return dead()


if path := os.environ.get("RECORD"):
    traced = serve_and_ask("record", f"--output={path}")
    connect().sendall(b"GET /quit HTTP/1.1\r\nHost: shop\r\n\r\n")
    os._exit(traced.wait())

cluster = Cluster(NODES)
cluster.fleet(
    "other", "--hosts=3", "--rate=2000", "--shape=lean", "--seconds=900", "--incident=none"
)
until(30, lambda: cluster.status()["final_before_ns"] and cluster.lag() < 3, "final results")
if os.environ.get("JAVA"):
    serve_and_ask("collect", f"--cluster={cluster.addrs}", f"--spool={DIR / 'spool'}")
else:
    must("tar", "xf", Path(__file__).with_suffix(".tar.xz"), "-C", DIR)
    recording = DIR / ("control.stitch" if CONTROL else "trigger.stitch")
    replay = spawn("replay", STITCH, "replay", f"--cluster={cluster.addrs}", "--shift", recording)
    until(60, lambda: dead() or replay.poll() is not None, "the replay")
within(20, lambda: len(dead()) == NODES)
first = dead()
log("dead, with their exit codes:", first)
if not first:
    need(cluster.lag() < 5 and cluster.lines(0, "requests?host=shop&slowest=1"), "no results")
else:
    for _ in range(2):
        log("started them again. Dead:", restart())
    retire = spawn("retire", STITCH, "retire", f"--cluster={cluster.addrs}", "shop")
    log(
        "started them again during `stitch retire shop`. Dead:", restart(), log_of("retire").strip()
    )
    left = next((i for i in cluster.node if i not in dead()), None)
    if left is not None:
        log(
            f"final results are {cluster.lag(left):.0f} s old. why:",
            cluster.get(left, "why")[1][:300],
        )
    for _ in range(2 * bool(os.environ.get("WIPE"))):
        if emptied := dead():
            for i in emptied:
                shutil.rmtree(cluster.data(i))
            log(f"emptied the folders of {list(emptied)}, and started them. Dead:", restart())
    if os.environ.get("WIPE") and not dead():
        audit = cluster.json(0, "audit") or {}
        log(
            f"final results are {cluster.lag():.0f} s old.",
            {k: audit.get(k) for k in ("lost", "balanced", "results_lost")},
        )
verdict(
    not first,
    "no stitcher dies",
    f"{len(first)} of {NODES} died, and {len(dead())} are dead after the restarts",
)
