"""Half of the stitchers go on alone, etcd goes back, and the other half starts. Nothing may be
lost.
"""

import shutil
import time

from tests.live.support.world import CONTROL, DIR, kill, log, made_so_far, run, under_load, verdict


def copy(names, a, b):
    for name in names:
        shutil.rmtree(f"{DIR}/{name}{b}", ignore_errors=True)
        run("cp", "-a", f"{DIR}/{name}{a}", f"{DIR}/{name}{b}")


w, client = under_load(50, 4)
for i in 0, 1, 2, 3:
    kill(w.node[i])
kill(w.etcd[0])
copy(["etcd0"], "", "-old")
w.start_etcd(0)
for half in (0, 1), (2, 3):
    for i in half:
        w.start(i)
    time.sleep(14)
    log(
        half,
        (st := w.status(half[0]))
        and [
            st["acknowledged"],
            st["seal_waits_for"],
            [(h["state"], h["acknowledged"]) for h in st["hosts"]],
        ],
    )
    if half == (2, 3):
        break
    for i in half:
        kill(w.node[i])
    kill(w.etcd[0])
    if not CONTROL:
        copy(["etcd0"], "-old", "")
    w.start_etcd(0)
for i in 0, 1:
    w.start(i)
done, ended = client.wait() or w.final_past(time.time_ns(), 30, 2), [
    i for i in w.node if w.node[i].poll() is not None
]
audit, rows = w.json(2, "audit"), w.lines(2, "requests") or []
verdict(
    done and len(rows) == made_so_far() and not ended,
    f"{made_so_far()} requests",
    (
        f"{len(rows)}, final {bool(done)}, lost {audit and audit['lost']['copies_lost']}, stitchers"
        f" that ended {ended}"
    ),
)
