"""Servers are started with ordinary options of their interpreters, before the script.

Each script has its own route, which must leave by name, as it does in 0.6.0.

CONTROL=1: there are no options. Needs ruby and node.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load
from tests.live.support.script import CONTROL, listening, log, need, until, verdict, write

write(
    "app.rb",
    """require "webrick"
server = WEBrick::HTTPServer.new(Port: 8001, BindAddress: "127.0.0.1", AccessLog: [])
server.mount_proc("/kestrel/quote") { |_, reply| reply.body = "" }
server.start
""",
)
NODE = "require('http').createServer((q, r) => r.end(q.url == '%s' ? 'a' : '')).listen(%d);"
write("a.js", NODE % ("/osprey/quote", 8002))
write("b.js", NODE % ("/merlin/quote", 8003))
SERVERS = {
    8001: ("ruby {} app.rb", "-W:no-deprecated", "/kestrel/quote"),
    8002: ("node {} a.js", "--max-http-header-size 32768", "/osprey/quote"),
    8003: ("node {} b.js", "--unhandled-rejections warn", "/merlin/quote"),
}
cluster = Cluster(1, etcds=0)
lines = [line.format("" if CONTROL else option) for line, option, _ in SERVERS.values()]
cluster.collect("web-1", "sh", "-c", " & ".join(lines))
until(lambda: all(map(listening, SERVERS)), 60, "the servers")
for load in [Load([port], [one[2]], 10, 10) for port, one in SERVERS.items()]:
    load.wait()
time.sleep(1)
cluster.late()
rows = cluster.lines(0, "requests")
need(len(rows) > 100, "too few requests")
names = {row.get("endpoint", "") for row in rows}
log(names)
lost = [line for line, one in zip(lines, SERVERS.values()) if f"GET {one[2]}" not in names]
verdict(not lost, f"commands whose routes have no name: {lost}")
