"""Servers on gRPC, brokers and a JVM, for a Case of verdicts.py. The entry's port is 24000."""

import os
import sys

from tests.live.support.graphs import Rig
from tests.live.support.script import DIR, write
from tests.live.support.stores import TOOLS

GRPC_CALLER = """package main
import ("context"; "net/http"; "time"; "google.golang.org/grpc")
type raw struct{}
func (raw) Marshal(v interface{}) ([]byte, error) { return nil, nil }
func (raw) Unmarshal(b []byte, v interface{}) error { return nil }
func (raw) Name() string { return "proto" }
func main() {
  stock, _ := grpc.Dial("127.0.0.1:24001", grpc.WithInsecure())
  http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
    limited, end := context.WithTimeout(r.Context(), %d * time.Second); defer end()
    if stock.Invoke(limited, "/shop.Stock/Get", 0, new(int), grpc.ForceCodec(raw{})) != nil {
      w.WriteHeader(502)
    }
  })
  http.ListenAndServe("127.0.0.1:24000", nil)
}"""
GRPC_SERVER = """import grpc, os, random, time, concurrent.futures as futures
def count_stock(body, context):
    if os.path.exists("incident") and random.random() < 0.3: %s
    time.sleep(0.002)
    return body
methods = {"Get": grpc.unary_unary_rpc_method_handler(count_stock)}
server = grpc.server(futures.ThreadPoolExecutor(64),
                     [grpc.method_handlers_generic_handler("shop.Stock", methods)])
server.add_insecure_port("127.0.0.1:24001"); server.start(); server.wait_for_termination()"""
JAVA_SHOP = """import com.sun.net.httpserver.*; import java.net.*; import java.util.*;
import java.util.concurrent.*; import java.util.concurrent.locks.*;
public class Shop {
  static final Lock prices = new ReentrantLock();
  static final List<Object> kept = new ArrayList<>();
  static volatile boolean incident; static volatile Object junk;
  static void order() throws Exception {
    prices.lock(); prices.unlock();
    if (incident) { %(each)s }
    try (var in = URI.create("http://127.0.0.1:24001/").toURL().openStream()) { in.readAllBytes(); }
  }
  public static void main(String[] words) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("http.maxConnections", "100");
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 24000), 500);
    server.setExecutor(Executors.%(pool)s());
    server.createContext("/", exchange -> {
      try { order(); } catch (Exception error) { throw new RuntimeException(error); }
      exchange.sendResponseHeaders(200, -1); exchange.close();
    });
    server.start();
    while (!new java.io.File("incident").exists()) Thread.sleep(100);
    incident = true;
    %(once)s
  }
}"""


def grpc_caller(case, deadline=1):
    case.trace("web-1", [Rig.go("web", GRPC_CALLER % deadline)], 24000)


def grpc_server(case, trouble):
    """In the incident, 30% of the calls run that statement."""
    case.trace("stock-1", [sys.executable, write("stock.py", GRPC_SERVER % trouble)], 24001)


def java_shop(case, virtual, each="", once="", flags=()):
    """In the incident, every request runs `each`, and the main thread runs `once`."""
    pool = "newVirtualThreadPerTaskExecutor" if virtual else "newCachedThreadPool"
    source = write("Shop.java", JAVA_SHOP % {"each": each, "once": once, "pool": pool})
    case.trace("shop-1", [TOOLS / "openjdk=25/bin/java", "-Xmx256m", *flags, source], 24000)


def rabbitmq():
    """Returns its command."""
    home = TOOLS / "rabbitmq-server"
    os.environ.update(
        PATH=f"{home}/bin:{os.environ['PATH']}",
        RABBITMQ_NODENAME="rabbit@localhost",
        RABBITMQ_ENABLED_PLUGINS_FILE=f"{DIR}/plugins",
        RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="+S 2:2 +sbwt none +sbwtdcpu none +sbwtdio none",
        **dict.fromkeys(["HOME", "RABBITMQ_MNESIA_BASE", "RABBITMQ_LOG_BASE"], DIR),
    )
    return [home / "lib/rabbitmq/sbin/rabbitmq-server"]


def share(answer, **fields):
    return sum(cause["share"] for cause in answer["causes"] if fields.items() <= cause.items())
