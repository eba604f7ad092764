"""A Node.js service makes one call, or two on a cache miss, while it holds a few long polls.

Each request must get its own callees, as `traceparent` tells. CONTROL=1: no long polls.
"""

import subprocess

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, need, verdict, write

STORE = """require('http').createServer((q, r) => setTimeout(() => r.end('x'), 5))
    .listen(8002, '127.0.0.1')"""
FRONT = """const http = require('http'), agent = new http.Agent({keepAlive: true});
http.createServer((q, r) => {
  const headers = {traceparent: q.headers.traceparent}, end = () => r.end('ok');
  const call = (path, then) =>
      http.get({host: '127.0.0.1', port: 8002, path, agent, headers},
               a => a.resume().on('end', then));
  if (q.url == '/poll') setTimeout(end, 2000);
  else call('/cache', q.headers.miss == 1 ? () => call('/table', end) : end);
}).listen(8001, '127.0.0.1')"""
LOAD = f"""const http = require('http'), agent = new http.Agent({{keepAlive: true}});
for (let i = 1; i <= 300; i++) {{
  const traceparent = `00-${{String(i).padStart(32, '0')}}-0000000000000001-01`;
  const path = i % 15 == 7 && {int(not CONTROL)} ? '/poll' : '/item';
  const headers = {{traceparent, miss: +(i % 15 == 0)}};
  const options = {{host: '127.0.0.1', port: 8001, path, agent, headers}};
  setTimeout(() => http.get(options, r => r.resume()), 30 * i);
}}"""

rig = Rig()
if LIVE:
    rig.host("store", ["node", write("store.js", STORE)], 8002)
    rig.host("front", ["node", write("front.js", FRONT)], 8001)
    subprocess.run(["node", write("load.js", LOAD)], check=True)
found = rig.requests()
need(len(found) == 300, f"{len(found)} requests were traced")


def is_right(request):
    number = int(request["trace_id"]) % 15
    calls = 0 if number == 7 and not CONTROL else 2 if number == 0 else 1
    return [hop["trace_id"] for hop in request["hops"]] == [request["trace_id"]] * (1 + calls)


wrong = [request for request in found if not is_right(request)]
whole = sum(not request["doubts"] for request in wrong)
verdict(len(wrong) <= 3, f"{len(wrong)} of 300 graphs are wrong, and {whole} of those say complete")
