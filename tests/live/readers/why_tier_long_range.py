"""`why --tier` and `--host` read only a range's last 4.55 hours, though graphs are kept for 6.

The answer names the whole range, with no note.
"""

import json

from tests.live.support.cluster import Cluster
from tests.live.support.readers import span_of
from tests.live.support.script import CONTROL, log, verdict

cluster = Cluster(1, etcds=0)
t = 1767225600
later = t + (4 if CONTROL else 5) * 3600
for name, start, incident in ("a", t, "lock"), ("b", later, "none"):
    cluster.fleet(
        name,
        3,
        60,
        "--shape=lean",
        "--rate=3000",
        "--flat-out",
        "--start",
        start,
        "--incident",
        incident,
    ).wait()
    cluster.settle()
answers = []
for more in [], ["--tier", "gateway"]:  # Every request passes through that tier.
    answer = json.loads(
        cluster.cli(
            "why",
            "--json",
            "--range",
            span_of(t + 10, later + 30),
            "--baseline",
            span_of(later + 30, later + 60),
            *more
        ).stdout
    )
    answers.append(answer)
    log(more, answer["state"], answer["range"], "note:", answer["note"])
plain, tier = answers
verdict(
    tier["range"]["requests"] == plain["range"]["requests"] or tier["note"],
    "plain: %s, p99 %.1f ms of %d requests; with --tier: %s, p99 %.1f ms of %d"
    % tuple(
        v
        for answer in answers
        for v in (answer["state"], answer["range"]["latency_ns"] / 1e6, answer["range"]["requests"])
    ),
)
