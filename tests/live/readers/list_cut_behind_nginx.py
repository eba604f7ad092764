"""A list is read through nginx with its default settings, which speak HTTP/1.0 upstream.

The stitcher is restarted in mid-list. The client gets 200 and a last chunk, so the short list looks
whole.

CONTROL=1: proxy_http_version 1.1.
"""

import http.client
import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, DIR, kill, need, spawn, verdict, write

cluster = Cluster(1, etcds=0)
cluster.fleet("f", 6, 60, "--shape=lean", "--rate=30000", "--flat-out").wait()
cluster.settle()
want = cluster.json(0, "heatmap")["requests"]
kinds = "proxy", "client_body", "fastcgi", "uwsgi", "scgi"
folders = " ".join(f"{kind}_temp_path {DIR}/{kind};" for kind in kinds)
proxy = "proxy_pass http://127.0.0.1:22200;" + "proxy_http_version 1.1;" * CONTROL
server = f"server {{ listen 127.0.0.1:8080; location / {{ {proxy} }} }}"
settings = f"daemon off; user root; pid {DIR}/nginx.pid; events {{}}"
write("nginx.conf", f"{settings} http {{ access_log off; {folders} {server} }}")
spawn(["nginx", "-e", "stderr", "-c", DIR + "/nginx.conf"], "nginx")
time.sleep(1)
link = http.client.HTTPConnection("127.0.0.1", 8080)
link.request("GET", "/api/v1/requests")
reply = link.getresponse()
body = reply.read(1 << 20)
kill(cluster.node[0], signal.SIGTERM)
try:
    body += reply.read()
    whole = True
except http.client.IncompleteRead as error:
    body += error.partial
    whole = False
got = body.count(b"\n")
need(got < want, "the list ended before the restart")
verdict(
    not whole,
    (
        f"status {reply.status}, {got} of {want} requests, {'with' if whole else 'without'} a last"
        f" chunk; the last line is {'whole' if body.endswith(bytes([10])) else 'cut'}"
    ),
)
