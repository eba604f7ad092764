"""Replies begin and then hang in a call. 2 s later a few events are lost. They must still be hangs.

CONTROL=1: no event is lost.
"""

import signal
import subprocess
import time

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, keep, kept, need, verdict

DB = """require("http").createServer((q, r) =>
  setTimeout(() => r.end("1"), q.url == "/slow" ? 12000 : 2)).listen(9000)"""
WEB = """require("http").createServer((request, reply) => {
  if (request.url == "/flood") { for (let i = 0; i < 30000; i++) process.ppid; return reply.end(); }
  reply.setHeader("Content-Length", 3);
  reply.write("[");
  require("http").get("http://127.0.0.1:9000" + request.headers.back,
    answer => answer.resume().on("end", () => reply.end("1]")));
}).listen(8000)"""


def ask(path, back="/quick"):
    url = f"http://127.0.0.1:8000{path}"
    return subprocess.Popen(["curl", "-so", "/dev/null", "-H", f"back: {back}", url])


def traffic(seconds):
    end = time.time() + seconds
    while time.time() < end:
        ask("/page").wait()
        time.sleep(0.02)


rig = Rig()
if LIVE:
    rig.host("db", ["node", "-e", DB], 9000)
    rig.host("web", ["node", "-e", WEB], 8000, ["--ring-size=256K", "--name-routes"])
    traffic(5)
    began = time.time()
    for _ in range(3):
        ask("/page", "/slow")
    traffic(2)
    if not CONTROL:
        rig.hosts[1].send_signal(signal.SIGSTOP)
        ask("/flood").wait()
        rig.hosts[1].send_signal(signal.SIGCONT)
    traffic(11)
    keep(began)
began = kept()
rig.requests()
need(CONTROL or rig.ask("audit")[0]["lost"]["ring_full"], "the ring did not fill")
(why,) = rig.ask("why", "--entry=web", f"--range={began + 8}..{began + 10}")
verdict(why["hung"] == 3, f"{why['hung']} of 3 hang")
