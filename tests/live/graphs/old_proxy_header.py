"""With a collector of 0.2.0, a PROXY header that waits for its request must not count as one.

CONTROL=1: there is no header.
"""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, released, verdict

BACK = "require('http').createServer((q, r) => setTimeout(() => r.end('ok'), 100)).listen(8011)"
GAPS = (0.1, 0.1, 0.31, 0.31, 0.6, 0.6, 2, 2, 0.2, 0.2) * 2


def client(number):
    time.sleep(0.08 * number)
    link = http.client.HTTPConnection("127.0.0.1", 8003)
    link.connect()
    if not CONTROL:
        link.sock.sendall(b"PROXY TCP4 127.0.0.2 127.0.0.1 1 2\r\n")
    time.sleep(GAPS[number])
    get(8003, link=link)
    link.close()


rig = Rig(collector=released("1a6a978"))
rig.plain("back", ["node", "-e", BACK], 8011)
listen = f"listen 127.0.0.1:8003 {'' if CONTROL else 'proxy_protocol'};"
server = f"server {{ {listen} location / {{ proxy_pass http://127.0.0.1:8011; }} }}"
rig.host("nginx", rig.nginx("nginx", server), 8003)
with ThreadPoolExecutor(len(GAPS)) as pool:
    list(pool.map(client, range(len(GAPS))))
found = rig.requests()
verdict(len(found) == len(GAPS), f"{len(found)} requests are listed for {len(GAPS)}")
