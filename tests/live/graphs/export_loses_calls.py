"""Node.js streams an export of 8 pages, with a call for each. No callee may count as a request.

CASE=gzip: it goes through zlib, and nothing else runs. CONTROL=1: it does not.
CASE=paced: it pauses between an answer and its write, beside health checks. CONTROL=1: with none.
"""

import os
import threading
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, verdict

PACED = os.environ.get("CASE") == "paced"
STORE = "require('http').createServer((q, r) => setTimeout(() => r.end('1'), 5)).listen(9000)"
WEB = f"""const http = require('http'), agent = new http.Agent({{keepAlive: true}});
const call = go => http.get('http://127.0.0.1:9000/', {{agent}}, a => a.resume().on('end', go));
http.createServer(async (request, reply) => {{
  if (request.url == '/health') return reply.end('ok');
  let out = reply;
  if ({int(not PACED and not CONTROL)}) (out = zlib.createGzip({{flush: 2}})).pipe(reply);
  out.write('[');
  for (let page = 0; page < 8; page++) {{
    await new Promise(call);
    if ({int(PACED)}) await new Promise(go => setTimeout(go, 20));
    if (!out.write(require('crypto').randomBytes(50000)))
      await new Promise(go => out.once('drain', go));
  }}
  out.end(']');
}}).listen(8000)"""


def check():
    while PACED and not CONTROL and not done.wait(0.01):
        get(8000, "/health")


rig = Rig()
if LIVE:
    rig.host("store", ["node", "-e", STORE], 9000)
    rig.host("web", ["node", "-e", WEB], 8000)
    done = threading.Event()
    threading.Thread(target=check).start()
    for _ in range(20):
        get(8000, "/export")
        time.sleep(0.05)
    done.set()
invented = sum(each["hops"][0]["tier"] == "store" for each in rig.requests())
verdict(invented <= 8, f"{invented} of 160 callees are requests")
