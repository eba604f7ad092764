"""Every request fails with 500. The collector is paused until its ring overflows. Requests from
before the loss say `complete`, and not `failed`.
"""

import random
import signal
import threading
import time
from collections import Counter

from tests.live.support.chain import HOSTS, WINDOW, Chain, aligned, span
from tests.live.support.chain_app import call
from tests.live.support.plans import await_final
from tests.live.support.script import CONTROL, kill, log, need, verdict

SERVER = """
import os, socket
peer = socket.create_server(("127.0.1.1", 8080))
print("ready", flush=True)
peer = peer.accept()[0]
r, w = os.pipe()
while peer.recv(9999):
    for _ in range(100): os.write(w, b"x"); os.read(r, 1)  # Some work, which makes events.
    peer.sendall(b"HTTP/1.1 500 X\\r\\nContent-Length: 0\\r\\n\\r\\n")
"""
cluster = Chain(1, etcds=0)
cluster.serve("web-1", "-c", SERVER)
cluster.attach("web-1")
cluster.await_collectors()
collector = cluster.collectors["web-1"]
made, going = [], True


def load():
    while going:
        made.append(
            call(
                "127.0.9.9",
                [HOSTS["web-1"], "/orders", 500, 0, 0, False, []],
                "%032x" % random.getrandbits(128),
            )
        )
        time.sleep(0.004)


(t := threading.Thread(target=load)).start()
time.sleep(8)
kill(collector, signal.SIGSTOP)
paused = time.time_ns()
time.sleep(0.7 if CONTROL else 10)
kill(collector, signal.SIGCONT)
time.sleep(3)
going = False
t.join()
await_final(cluster)
lost = cluster.json(0, "audit")["lost"]["ring_full"]
need(bool(lost) != CONTROL, f"{lost} lost")
rows = cluster.lines(0, "requests?range=-200s..now")
wrong = [r for r in rows if not r["doubts"] and not r.get("failed")]
log(
    f"{len(made)} made, {len(rows)} listed, {lost} events lost;",
    dict(Counter((r.get("failed"), *r["doubts"]) for r in rows)),
)
if wrong:
    begin, end = aligned(wrong[0]["start_ns"]) + WINDOW, aligned(wrong[-1]["start_ns"])
    log(
        "from %.2f to %.2f s into the pause"
        % tuple((r["start_ns"] - paused) / 1e9 for r in (wrong[0], wrong[-1]))
    )
    if begin < end:
        log(
            "windows (requests, failed, lost):",
            [
                (x["requests"], x["failed"], x["lost"])
                for x in cluster.lines(0, "windows?range=" + span(begin, end))
            ],
        )
        log(
            "--failed:", cluster.get(0, "requests?failed=true&final=true&range=" + span(begin, end))
        )
verdict(not wrong, f"{len(wrong)} complete requests are not `failed`")
