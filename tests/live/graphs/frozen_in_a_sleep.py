"""The freezer of cgroup v1 stops a server while its request sleeps for 0.3 s, and for 1 s beyond.

CONTROL=1: a stop signal does.
"""

import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.live.support.graphs import Rig, draw, get, ms
from tests.live.support.script import CONTROL, need, stop, verdict

APP = """import socket, time
for link, _ in iter(socket.create_server(("127.0.0.1", 8001)).accept, None):
    link.recv(999), time.sleep(0.3)
    link.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n"), link.close()"""


def freeze(frozen):
    if CONTROL:
        server.send_signal(signal.SIGSTOP if frozen else signal.SIGCONT)
    else:
        (group / "freezer.state").write_text("FROZEN" if frozen else "THAWED")


rig = Rig()
server = rig.plain("server", [sys.executable, "-c", APP], 8001)
group = Path(tempfile.mkdtemp(prefix="stitch-test-", dir="/sys/fs/cgroup/freezer"))
try:
    (group / "cgroup.procs").write_text(str(server.pid))
    rig.host("app", server.pid)
    with ThreadPoolExecutor() as pool:
        pool.submit(get, 8001)
        time.sleep(0.15)
        freeze(True)
        time.sleep(1.15)
        freeze(False)
    (request,) = rig.requests()
finally:
    stop([server])
    group.rmdir()
need(ms(request) > 1000, "the request was not held up")
stopped = sum(row["ns"] for row in request["blame"] if row["kind"] == "throttled")
verdict(stopped > 0.5e9, f"{stopped / 1e6:.0f} ms are throttled in {draw(request).strip()}")
