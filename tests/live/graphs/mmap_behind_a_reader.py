"""A request's mmap waits for the kernel's lock, while an agent reads the server's memory maps.

The agent must be named as the holder.
"""

import shutil
import sys
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import LIVE, need, spawn, verdict

APP = """import mmap, socket
heap = mmap.mmap(-1, 2 << 30, mmap.MAP_PRIVATE, mmap.PROT_READ)
heap.madvise(mmap.MADV_NOHUGEPAGE), heap[::4096]
for link, _ in iter(socket.create_server(("127.0.0.1", 8001)).accept, None):
    link.recv(999), heap.madvise(mmap.MADV_RANDOM), heap.madvise(mmap.MADV_NORMAL)
    mmap.mmap(-1, 4096).close()
    link.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n"), link.close()"""

rig = Rig()
if LIVE:
    server = rig.plain("server", [sys.executable, "-c", APP], 8001)
    rig.host("app", server.pid)
    shutil.copy("/bin/cat", "agent")
    spawn(["./agent", *[f"/proc/{server.pid}/smaps_rollup"] * 20000], "agent")
    for _ in range(100):
        get(8001)
        time.sleep(0.01)
waits = [row for request in rig.requests() for row in request["blame"] if row["kind"] == "wait"]
total = sum(row["ns"] for row in waits)
need(total > 50e6, "requests hardly waited")
named = sum(row["ns"] for row in waits if (row["holder"] or {}).get("thread") == "agent")
verdict(named > 0.8 * total, f"the agent has {named / 1e6:.0f} of {total / 1e6:.0f} ms of waits")
