"""nginx opens a connection for each call, and a limit on the rate holds requests back.

Each must get its own callee, as `traceparent` tells. CONTROL=1: too few come to be held.
"""

import subprocess

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, need, verdict, write

AUTH, REDIRECT = globals().get("AUTH", False), globals().get("REDIRECT", False)
REQUESTS = 300 if CONTROL else 1600
STORE = f"""require('http').createServer((q, r) => {{
  if ({int(REDIRECT)} && q.url == '/') r.setHeader('X-Accel-Redirect', '/check');
  setTimeout(() => r.end('x'), 20 + 40 * Math.random());
}}).listen(8002, '127.0.0.1')"""
LOAD = f"""const http = require('http'), agent = new http.Agent({{keepAlive: true}});
for (let i = 1; i <= {REQUESTS}; i++) {{
  const traceparent = `00-${{String(i).padStart(32, '0')}}-0000000000000001-01`;
  const headers = {{traceparent, padding: 'c'.repeat(1 + 300 * Math.random())}};
  const send = () => http.get({{host: '127.0.0.1', port: 8001, agent, headers}}, r => r.resume());
  setTimeout(send, {20 if CONTROL else 3} * (i - i % {1 if CONTROL else 4}));
}}"""
LIMIT = "limit_req_zone $server_port zone=z:1m rate=300r/s; limit_req zone=z burst=2000;"
PASS = "proxy_pass http://127.0.0.1:8002;"
PROXY = f"""server {{ listen 127.0.0.1:8001; location /check {{ {PASS} }}
    location / {{ {PASS} {"auth_request /check;" * AUTH} }} }}"""

rig = Rig()
if LIVE:
    rig.host("store", ["node", write("store.js", STORE)], 8002)
    rig.host("front", rig.nginx("front", LIMIT + PROXY), 8001)
    subprocess.run(["node", write("load.js", LOAD)], check=True)
found = rig.requests()
made = [request for request in found if request["hops"][0]["tier"] == "front"]
need(len(made) == REQUESTS, f"{len(made)} requests were traced")
hops = 2 + AUTH + REDIRECT
wrong = sum([hop["trace_id"] for hop in r["hops"]] != [r["trace_id"]] * hops for r in made)
invented = len(found) - len(made)
verdict(wrong + invented <= REQUESTS / 200, f"{wrong} wrong graphs, {invented} invented requests")
