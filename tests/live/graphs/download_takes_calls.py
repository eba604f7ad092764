"""Node.js sends a long download, while other requests each make a call after their replies.

The download makes none, though some of their answers come just as it writes.
CONTROL=1: they call before they reply.
"""

import threading
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, need, verdict, write

STORE = "require('http').createServer((q, r) => setTimeout(() => r.end('x'), 3)).listen(8002)"
FRONT = f"""const http = require('http'), agent = new http.Agent({{keepAlive: true}});
const call = done =>
  http.get({{host: '127.0.0.1', port: 8002, agent}}, a => a.resume().on('end', done));
const pause = () => new Promise(go => setTimeout(go, 40));
http.createServer(async (q, r) => {{
  if (q.url != '/file' && {int(CONTROL)}) return call(() => r.end());
  if (q.url != '/file') return r.end(), setTimeout(call, 1, () => 0);
  r.setHeader('content-length', 100 * 10000);
  for (let i = 0; i < 100; i++) r.write(Buffer.alloc(10000)), await pause();
  r.end();
}}).listen(8001, '127.0.0.1')"""

rig = Rig()
if LIVE:
    rig.host("store", ["node", write("store.js", STORE)], 8002)
    rig.host("front", ["node", write("front.js", FRONT)], 8001)
    download = threading.Thread(target=get, args=[8001, "/file"])
    download.start()
    for _ in range(100):
        time.sleep(0.03)
        get(8001, "/order")
    download.join()
found = rig.requests()
longest = max(found, key=lambda request: request["latency_ns"])
need(longest["latency_ns"] > 3e9, "the download is not listed")
taken = len(longest["hops"]) - 1
verdict(taken == 0, f"the download has {taken} callees")
