"""A thread names itself for a user whose id is three letters and a date. None of it may leave.

CONTROL=1: the id has four letters.
"""

import sys

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, STITCH, need, run, verdict

APP = """import socket, sys, threading, time
def serve(link):
    with open("/proc/thread-self/comm", "w") as name: name.write(sys.argv[1])
    time.sleep(0.3), link.recv(999)
    link.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n"), time.sleep(1)
for link, _ in iter(socket.create_server(("127.0.0.1", 8001)).accept, None):
    threading.Thread(target=serve, args=[link]).start()"""

rig = Rig()
rig.host("app", [sys.executable, "-c", APP, "anna9850412" if CONTROL else "ann19850412"], 8001)
for _ in range(3):
    get(8001)
need(len(rig.requests()) == 3, "not every request was traced")
dump = run(STITCH, "dump", "recordings/app.stitch").stdout
found = sum(dump.count(start) for start in ("ann*", "anna*", "ann1", "anna9"))
verdict(not found, f"the id's letters are in the recording {found} times")
