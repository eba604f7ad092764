"""A recording ends with every request stuck for 2.5 s. One earlier slow request must not hide that.

CONTROL=1: there is no such request.
"""

import threading
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, stop, verdict

APP = """let stalled = false;
require('http').createServer((q, r) => {
  if (!stalled) setTimeout(() => r.end('ok'), q.url == '/?slow' ? 3000 : 5);
  stalled ||= q.url == '/stall';
}).listen(8001)"""


def start(job, *words):
    threading.Thread(target=job, args=words, daemon=True).start()


def load():
    while True:
        start(get, 8001)
        time.sleep(0.02)


threading.excepthook = lambda _: None
rig = Rig()
if LIVE:
    rig.host("node", rig.plain("server", ["node", "-e", APP], 8001).pid)
    start(load)
    time.sleep(1)
    if not CONTROL:
        start(get, 8001, "/?slow")
    time.sleep(19)
    get(8001, "/stall")
    time.sleep(2.5)
    stop(rig.hosts)
why = rig.ask("why")[0]
verdict(why["state"] in ("rise", "hang"), f"{why['state']}: {why['verdict']}")
