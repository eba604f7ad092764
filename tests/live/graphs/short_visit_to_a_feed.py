"""Subscribers of an HTTP/2 feed of JSON lines cancel after 3 s. None of them waited for anything.

CONTROL=1: the feed says that it is an event stream.
"""

import subprocess

from tests.live.support.graphs import Rig, median, ms
from tests.live.support.script import CONTROL, LIVE, verdict, write

NODE = r"""require("http2").createServer((request, reply) => {
  if (request.url == "/page") return reply.end("ok");
  const tell = () => reply.write('{"type": "price", "value": 12345}\n');
  reply.writeHead(200, {"content-type": "%s"});
  tell();
  const clock = setInterval(tell, 400);
  reply.on("close", () => clearInterval(clock));
}).listen(8000)""" % (
    "text/event-stream" if CONTROL else "application/x-ndjson"
)
CLIENT = """const link = require("http2").connect("http://127.0.0.1:8000");
setInterval(() => link.request({":path": "/page"}).resume(), 20);
for (let turn = 0; turn < 20; ++turn) setTimeout(() => {
  const feed = link.request({":path": "/feed"}).resume();
  setTimeout(() => feed.close(8), 3000);
}, 15007 + 300 * turn);
setTimeout(process.exit, 25000)"""

rig = Rig()
if LIVE:
    rig.host("web", ["node", write("web.js", NODE)], 8000)
    subprocess.run(["node", "-e", CLIENT], check=True)
found = rig.requests()
feeds = median(ms(each) for each in found if each.get("endpoint") == "GET /feed")
start = found[0]["start_ns"] / 1e9
print(str(rig.ask("why", "--entry=web", f"--range={start + 15}..{start + 24}"))[:900])
p99 = sorted(map(ms, found))[len(found) * 99 // 100]
verdict(feeds < 100, f"the feeds take {feeds:.0f} ms, and p99 is {p99:.0f} ms")
