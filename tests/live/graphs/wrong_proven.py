"""A pool's job for a request that has had its 202 is charged to the worker's next request, as
`proven`.

The server passes `traceparent` on, which is the truth. A second server gives those jobs a pool of
their own, and must still prove its links. With CONTROL=1 both do.
"""

import http.client
import random
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, draw, get
from tests.live.support.script import LIVE, verdict, write

APP = """
import com.sun.net.httpserver.HttpServer;
import java.net.*;
import java.util.concurrent.Executors;

public class Shop {
  static void call(String path, String traceparent) throws Exception {
    var link = new URL("http://127.0.0.1:8002" + path).openConnection();
    link.setRequestProperty("traceparent", traceparent);
    try (var in = link.getInputStream()) { in.readAllBytes(); }
  }

  public static void main(String[] words) throws Exception {
    var pool = Executors.newFixedThreadPool(2);
    var later = System.getenv("CONTROL") == null ? pool : Executors.newFixedThreadPool(2);
    var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(words[0]));
    var server = HttpServer.create(address, 50);
    server.createContext("/mail", exchange -> {
      String id = exchange.getRequestHeaders().getFirst("traceparent");
      later.submit(() -> { for (int i = 0; i < 3; i++) call("/mail", id); return null; });
      exchange.sendResponseHeaders(202, -1);
      exchange.close();
    });
    server.createContext("/pay", exchange -> pool.submit(() -> {
      call("/pay", exchange.getRequestHeaders().getFirst("traceparent"));
      exchange.sendResponseHeaders(200, -1);
      exchange.close();
      return null;
    }));
    server.start();
  }
}
"""
STORE = (
    "require('http').createServer((q, r) => setTimeout(() => r.end('x'), 5)).listen(8002,"
    " '127.0.0.1')"
)


def client(seed, port):
    dice, link = random.Random(seed), http.client.HTTPConnection("127.0.0.1", port)
    for number in range(1, 401):
        get(
            0,
            "/mail" if dice.random() < 0.2 else "/pay",
            link=link,
            headers={"traceparent": f"00-{1000 * seed + number:032x}-{1:016x}-01"},
        )
        time.sleep(dice.random() * 0.04)


def test(rig):
    if LIVE:
        rig.host("store", ["node", write("store.js", STORE)], 8002)
        java = "java", "-Dsun.net.httpserver.nodelay=true", write("Shop.java", APP)
        rig.host("shop", [*java, "8001"], 8001)
        rig.host("apart", ["env", "CONTROL=1", *java, "8003"], 8003)
        with ThreadPoolExecutor(6) as clients:
            list(clients.map(client, range(6), [8001] * 3 + [8003] * 3))
    found = rig.requests()
    proven = [(r, hop) for r in found for hop in r["hops"][1:] if hop["evidence"] == "proven"]
    assert sum(len(r["hops"]) > 1 for r in found) > 1600, "most calls are in no graph"
    apart = [r for r, _ in proven if r["hops"][0]["tier"] == "apart"]
    assert apart, "no link is proven, as happens when the server is short of CPU"
    wrong = [r for r, hop in proven if hop["trace_id"] != r["trace_id"]]
    for request in wrong[-1:]:
        print(draw(request))
        print([(hop["endpoint"], int(hop["trace_id"], 16)) for hop in request["hops"]])
    graphs = {r["id"]: not r["doubts"] for r in wrong}
    return (
        bool(wrong),
        (
            f"{len(wrong)} of {len(proven)} proven links are wrong, in {len(graphs)} graphs "
            f"of which {sum(graphs.values())} are complete"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
