"""An HTTP/2 feed of JSON lines idles in Redis's BLPOP, which waits for work. Nothing hangs.

CONTROL=1: the feed says that it is an event stream.
"""

import subprocess

from tests.live.support.graphs import Rig, ms
from tests.live.support.script import CONTROL, LIVE, verdict, write

NODE = r"""require("http2").createServer((request, reply) => {
  if (request.url == "/page") return reply.end("ok");
  reply.writeHead(200, {"content-type": "%s"});
  reply.write('{"type": "subscribed"}\n');
  const store = require("net").connect(6379, "127.0.0.1");
  const wait = () => store.write("*3\r\n$5\r\nBLPOP\r\n$1\r\nq\r\n$1\r\n0\r\n");
  wait();
  store.on("data", () => { reply.write('{"type": "message"}\n'); wait() });
  reply.on("close", () => store.destroy());
}).listen(8000)""" % (
    "text/event-stream" if CONTROL else "application/x-ndjson"
)
CLIENT = """const link = require("http2").connect("http://127.0.0.1:8000");
setInterval(() => link.request({":path": "/page"}).resume(), 50);
for (const start of [6010, 6520, 7030]) setTimeout(() => {
  const feed = link.request({":path": "/feed"}).resume();
  setTimeout(() => feed.close(8), 14000);
}, start);
setTimeout(process.exit, 22000)"""

rig = Rig()
if LIVE:
    rig.host("redis", ["redis-server", "--save", ""], 6379)
    rig.host("web", ["node", write("web.js", NODE)], 8000)
    subprocess.run(["node", "-e", CLIENT], check=True)
found = [request for request in rig.requests() if request["hops"][0]["tier"] == "web"]
feeds = [round(ms(request)) for request in found if request.get("endpoint") == "GET /feed"]
start = found[0]["start_ns"] / 1e9
(why,) = rig.ask("why", "--entry=web", f"--range={start + 17}..{start + 19}")
verdict(why["hung"] == 0, f"{why['hung']} hang; the feeds take {feeds} ms")
