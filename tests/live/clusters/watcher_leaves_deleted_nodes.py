"""Two Nodes whose disks came from one image, with the spool's key in it, are switched off together.

Their Nodes are deleted. CONTROL=1 gives each a spool of its own. The API server is a stand-in
that answers each GET as a real one does for a Node that is gone.
"""

import http.client
import http.server
import json
import os
import shutil
import ssl
import threading
import time
from pathlib import Path

from lab.rig.programs import STITCH
from tests.live.support.operated import CONTROL, Cluster, Host, Process, log, must, need, verdict

must(STITCH, "certs", "--output=certs", "--http-hosts=127.0.0.1")
Path("reader").write_text("0123456789abcdef")
Path("retire").write_text("fedcba9876543210")
Cluster.headers = {"Authorization": "Bearer 0123456789abcdef"}
trust = ssl.create_default_context(cafile="certs/reader/ca.pem")
Cluster.connect = lambda _, i: http.client.HTTPSConnection("127.0.0.1", 7500 + i, context=trust)
tokens = "--http-certs=certs/stitcher", "--token-file=reader", "--retire-token-file=retire"
cluster = Cluster(certs="certs", flags=["--wait-for-hosts=6s", *tokens])


class NoNodes(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        details = {"name": self.path.rsplit("/", 1)[1], "kind": "nodes"}
        body = json.dumps({"kind": "Status", "reason": "NotFound", "details": details, "code": 404})
        self.send_response(404)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *_):
        pass


api = http.server.ThreadingHTTPServer(("127.0.0.1", 6443), NoNodes)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain("certs/stitcher/cert.pem", "certs/stitcher/key.pem")
api.socket = tls.wrap_socket(api.socket, server_side=True)
threading.Thread(target=api.serve_forever, daemon=True).start()
os.mkdir("account")
shutil.copy("certs/reader/ca.pem", "account/ca.crt")
Path("account/token").write_text("token")
watcher = Process(
    "watcher", STITCH, "watcher", "--pool=p", "--stitchers=127.0.0.1:7500", "--every=1s",
    "--ca-file=certs/reader/ca.pem", "--retire-token-file=retire", "--api=127.0.0.1:6443",
    "--account=account",
)  # fmt: skip

flags = "--certs=certs/collector", "--pool=p"
Host(cluster, "stays", 8001).on_own_machine().collect(*flags).load()
image = Host(cluster, "image", 8002).on_own_machine().collect(*flags)
image.collector.stop()
nodes = []
for name, port in ("node-a", 8003), ("node-b", 8004):
    if not CONTROL:
        must("cp", "-a", "spool-8002", f"spool-{port}")
    nodes.append(Host(cluster, name, port).on_own_machine().collect(*flags))
time.sleep(3)
need(cluster.is_final_within(30), "nothing becomes final")
for node in nodes:
    node.cut()
    node.collector.kill()
final = cluster.is_final_within(50, time.time() + 3)
log(watcher.text())
verdict(final, "both are retired, and results become final", f"{cluster.hosts()}, final: {final}")
