"""A Java service is shipped as jlink and jpackage ship it, with its classes in lib/modules.

It generates no code, so its methods must keep their names, as they do in 0.6.0.

CONTROL=1: the same module runs from a jar. Needs a JDK.
"""

import os
import re

from tests.live.support.named import Recorded
from tests.live.support.script import CONTROL, STITCH, log, need, run, verdict, write

os.makedirs("src/com/kestrel")
sources = write("src/module-info.java", "module shop { requires jdk.httpserver; }"), write(
    "src/com/kestrel/Till.java",
    """package com.kestrel;
public class Till {
  static volatile int n;
  static void tallyMerlin() { for (n = 0; n < 5000000; n++); }
  public static void main(String[] none) throws Exception {
    var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress(8001), 50);
    server.createContext("/", call -> {
      tallyMerlin(); call.sendResponseHeaders(200, -1); call.close(); });
    server.start();
  }
}
""",
)
need(run("javac", "-d", "classes", *sources).returncode == 0, "javac")
if CONTROL:
    made = run("jar", "cf", "shop.jar", "-C", "classes", ".")
else:
    made = run("jlink", "-p", "classes", "--add-modules", "shop", "--output", "image")
need(made.returncode == 0, made.stdout + made.stderr)
run("rm", "-r", "classes", "src")
java = ["java", "-p", "shop.jar"] if CONTROL else ["image/bin/java"]
shop = Recorded(*java, "-XX:-UsePerfData", "-m", "shop/com.kestrel.Till")
shop.get("/", 100)
answer = shop.stacks()
rows = [row for row in answer.splitlines() if "[cpu]" in row]
need(rows, "no frames were read")
heaviest = max(rows, key=lambda row: int(row.split()[-1]))
log(
    set(
        re.findall(
            r'"function":"[^"]*"', run(STITCH, "requests", "--input=r.stitch", "--json").stdout
        )
    )
)
verdict("Till.tallyMerlin" in heaviest, f"the heaviest stack ends in {heaviest.split(';')[-2:]}")
