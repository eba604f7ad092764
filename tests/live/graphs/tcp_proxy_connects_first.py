"""A TCP proxy connects to its server at the accept, and the client's request comes 20 ms later.

CONTROL=1: no request is slow, so no two are in hand at once.
"""

import http.client
import threading
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, verdict, write

COUNT, HEADER = 60, globals().get("HEADER", False)
WEB = r"""const reply = 'HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n';
require('net').createServer(peer => peer.on('error', () => 0).on('data', data => {
  if (data.includes('GET')) setTimeout(() => peer.write(reply), data.includes('search') ? 400 : 10);
})).listen(8000)"""
PROXY = f"""global
  maxconn 500
  nbthread 1
listen a
  mode tcp
  timeout connect 1s
  timeout client 30s
  timeout server 30s
  bind 127.0.0.1:8080
  server s 127.0.0.1:8000 {"send-proxy" * HEADER}
"""


def ask(path):
    link = http.client.HTTPConnection("127.0.0.1", 8080)
    link.connect()
    time.sleep(0.02)
    get(8080, path, link=link)
    time.sleep(0.3)
    link.close()


rig = Rig()
if LIVE:
    rig.host("web", ["node", "-e", WEB], 8000)
    rig.host("front", ["haproxy", "-db", "-f", write("haproxy.cfg", PROXY)], 8080)
    for turn in range(COUNT):
        threading.Thread(target=ask, args=["/users" if CONTROL or turn % 3 else "/search"]).start()
        time.sleep(0.11)
    time.sleep(1)
found = rig.requests()
made = [each for each in found if each["hops"][0]["tier"] == "front"]
wrong = sum([hop.get("endpoint") for hop in r["hops"][1:]] != [r.get("endpoint")] for r in made)
invented = len(found) - len(made)
verdict(wrong + invented <= 2, f"{wrong} of {COUNT} graphs are wrong, {invented} invented requests")
