"""A release makes all four app hosts 40 ms slower.

app-3 has always been 6 ms slower than the others.
"""

import random
import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import HOST, incident
from tests.live.support.verdicts import run


def app(path):
    time.sleep(
        0.004
        + (0.006 if HOST == "app-3" and not CONTROL else 0)
        + (0.04 if incident() else 0)
        + random.uniform(0, 0.003)
    )


def main(case):
    for i in 1, 2, 3, 4:
        case.service(f"app-{i}", 24000 + i, app)
    case.nginx(
        "edge-1",
        24000,
        "upstream a {"
        + "".join(f"server 127.0.0.1:{24000 + i};" for i in (1, 2, 3, 4))
        + "keepalive 64; } server { listen 127.0.0.1:24000; location / { proxy_pass http://a; } }",
    )
    case.drive(24000, lambda t: {"/": 200})
    case.judge(
        "every app host sleeps 40 ms longer; none stands out",
        right=lambda cause: cause["tier"] == "app" and not cause["host"],
    )


run(main)
