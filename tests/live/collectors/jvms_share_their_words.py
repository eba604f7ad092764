"""Two JVMs on one host, each started with a main class. Only one has "/ottoline" in its classes.

A word may leave only if it is in "the code of a program that served or sent the request".

CONTROL=1: the same classes are started with `java -jar`. Needs a JDK.
"""

import os
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load
from tests.live.support.script import CONTROL, listening, log, need, run, until, verdict, write

SOURCE = """
public class %s {
  public static void main(String[] none) throws Exception {
    var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress(%d), 50);
    server.createContext("%s", call -> { call.sendResponseHeaders(200, -1); call.close(); });
    server.start();
  }
}
"""
commands = []
for name, port, route in ("Admin", 8002, "/reports/ottoline"), ("Shop", 8001, "/"):
    os.mkdir(name)
    source = write(f"{name}/{name}.java", SOURCE % (name, port, route))
    need(run("javac", source).returncode == 0, "javac")
    run("jar", "cfe", f"{name}/app.jar", name, "-C", name, f"{name}.class")
    start = "-jar app.jar" if CONTROL else f"-cp app.jar {name}"
    commands.append(f"(cd {name} && exec java -XX:-UsePerfData {start})")
cluster = Cluster(1, etcds=0)
cluster.collect("web-1", "sh", "-c", " & ".join(commands))
until(lambda: listening(8001) and listening(8002), 60, "the servers")
Load([8002], ["/reports/ottoline"], 10, 6).wait()
Load([8001], ["/shops/ottoline/cart"], 10, 8).wait()
time.sleep(1)
cluster.late()
names = {row.get("endpoint", "") for row in cluster.lines(0, "requests")}
log(names)
need("GET /reports/ottoline" in names, "the first program's route has no name")
need(any("shops" in name for name in names), "the shop's requests have no endpoint")
leaked = [name for name in names if "shops" in name and "ottoline" in name]
verdict(not leaked, f"the shop's endpoints with a word that is not in its code: {leaked}")
