"""A Node.js HTTP/2 server has quiet JSON feeds open, and a job of its own that long-polls a queue.

Nothing hangs, and the feeds make no calls. CONTROL=1: the feeds are event streams.
"""

import subprocess
import time

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, keep, kept, verdict

TYPE = "text/event-stream" if CONTROL else "application/x-ndjson"
QUEUE = "require('http').createServer((q, r) => setTimeout(() => r.end('[]'), 5000)).listen(9000)"
WEB = f"""const http = require('http'), agent = new http.Agent({{keepAlive: true}});
const poll = () => http.get('http://127.0.0.1:9000/', {{agent}}, a => a.resume().on('end', poll));
setTimeout(poll, 500);
require('http2').createServer((request, reply) => {{
  if (request.url != '/events') return reply.end('ok');
  reply.setHeader('content-type', '{TYPE}');
  reply.write('[]');
}}).listen(8000)"""
CLIENT = """const link = require('http2').connect('http://127.0.0.1:8000');
const ask = path => link.request({':path': path}).resume();
let open = 0;
setInterval(() => ask('/users'), 20);
setInterval(() => open++ < 16 && ask('/events'), 700);
setTimeout(process.exit, 24000)"""

rig = Rig()
if LIVE:
    rig.plain("queue", ["node", "-e", QUEUE], 9000)
    rig.host("web", ["node", "-e", WEB], 8000)
    began = time.time()
    subprocess.run(["node", "-e", CLIENT], check=True)
    keep(began)
began = kept()
rig.requests()
spans = [f"--range={began + at}..{began + at + 1}" for at in range(4, 22, 2)]
hung = [rig.ask("why", span)[0]["hung"] for span in spans]
verdict(not any(hung), f"hung every 2 s: {hung}")
