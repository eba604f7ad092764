"""`why --tier` and `--host` read graphs.

Where a part of the range has only summaries left, they answer from the rest, for the whole range,
with no note.
"""

import json
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import span_of
from tests.live.support.script import CONTROL, log, need, verdict

cluster = Cluster(1, etcds=0, disk="1G" if CONTROL else "32M")
fleet = cluster.fleet(
    "f",
    6,
    400,
    "--shape=lean",
    "--rate=8000",
    "--flat-out",
    "--incident-from=0.1",
    "--incident-to=0.2",
)
fleet.wait()
cluster.settle()
time.sleep(3)
extent = cluster.json(0, "extent")
t = extent["oldest_ns"] / 1e9
asked = ["--range", span_of(t + 40, t + 380), "--baseline", span_of(t + 380, t + 400)]
need(extent["newest_ns"] / 1e9 >= t + 400, "summaries expired")
note = cluster.cli("requests", "--slowest", "1").stderr.strip()
log(note)
need(CONTROL or "all but the slow ones" in note, "no graph expired")
answers = []
for more in [], ["--tier", "gateway"]:  # Every request passes through that tier.
    x = cluster.cli("why", "--json", *asked, *more)
    answer = json.loads(x.stdout) if x.returncode == 0 else None
    answers.append(answer)
    log(
        more,
        answer
        and (
            answer["state"],
            answer["range"],
            "final",
            answer["final"],
            answer["verdict"][:110],
            "note:",
            answer["note"],
        ),
        x.stderr,
    )
plain, tier = answers
ok = (
    tier is None
    or tier["range"]["requests"] == plain["range"]["requests"]
    or "expired" in (tier["note"] or "")
)
verdict(
    ok,
    tier
    and "plain: %s, p99 %.1f ms of %d requests; with --tier: %s, p99 %.1f ms of %d"
    % tuple(
        v
        for answer in answers
        for v in (answer["state"], answer["range"]["latency_ns"] / 1e6, answer["range"]["requests"])
    ),
)
