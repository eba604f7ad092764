"""Streams of events end by themselves after 8 and 12 s, and are requests of those lengths.

A third would go on, and its client leaves after 11 s. That one was a subscription.
"""

import subprocess

from tests.live.support.graphs import Rig, ms
from tests.live.support.script import LIVE, verdict

APP = r"""require("http").createServer((request, reply) => {
  reply.writeHead(200, {"Content-Type": "text/event-stream"}).flushHeaders();
  const pace = setInterval(() => reply.write("data: x\n\n"), 200);
  setTimeout(() => { clearInterval(pace); reply.end(); }, 1000 * request.url.split("?")[1]);
}).listen(8000)"""

rig = Rig()
if LIVE:
    rig.host("api", ["node", "-e", APP], 8000)
    clients = [
        subprocess.Popen(["curl", "-so/dev/null", f"-m{patience}", f"127.0.0.1:8000/?{seconds}"])
        for seconds, patience in ((8, 30), (12, 30), (99, 11))
    ]
    for client in clients:
        client.wait()
seen = sorted((round(ms(r) / 1000), r["hops"][0]["outcome"], r["doubts"]) for r in rig.requests())
verdict(
    seen == [(0, "client_left", ["subscription"]), (8, "replied", []), (12, "replied", [])],
    f"the streams are listed as {seen}",
)
