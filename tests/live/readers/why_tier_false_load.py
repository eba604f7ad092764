"""With --tier or --host, `why` thins a period of over 250,000 requests.

It compares the thinned rate with the other period's whole one.
"""

import json

from tests.live.support.cluster import Cluster
from tests.live.support.readers import span_of
from tests.live.support.script import CONTROL, log, need, verdict

cluster = Cluster(1, etcds=0)
fleet = cluster.fleet(
    "f",
    6,
    340,
    "--shape=lean",
    "--rate=30000",
    "--flat-out",
    "--incident-from=0.92",
    "--incident-to=1",
)
fleet.wait()
cluster.settle()
t = cluster.json(0, "extent")["oldest_ns"] / 1e9
answers = []
for more in [], [
    "--tier",
    "gateway",
]:  # Every request passes through that tier, and the load is steady.
    answer = json.loads(
        cluster.cli(
            "why",
            "--json",
            "--range",
            span_of(t + 315, t + 340),
            "--baseline",
            span_of(t + (280 if CONTROL else 0), t + 300),
            *more
        ).stdout
    )
    answers.append(answer)
    log(
        more,
        answer["change"],
        answer["baseline"]["per_second"],
        "->",
        answer["range"]["per_second"],
        "|",
        answer["verdict"],
        "| note:",
        answer["note"],
    )
plain, tier = answers
need("load rose" not in plain["verdict"] and plain["causes"], "the plain verdict is wrong")
verdict(
    "load rose" not in tier["verdict"] and tier["change"] == plain["change"],
    "steady load of %.0f a second; with --tier it goes from %.0f to %.0f, and the change is %r"
    % (
        plain["baseline"]["per_second"],
        tier["baseline"]["per_second"],
        tier["range"]["per_second"],
        tier["change"],
    ),
)
