"""One endpoint has two names and two ids: over HTTP/2, a POST to /Word/Word or /a.b/c passes for
gRPC.

CONTROL=1 uses /account/login.
"""

import subprocess

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, verdict

PATH = "/account/login" if CONTROL else "/Account/Login"
TIMES = 10


def test(rig):
    if LIVE:
        rig.host(
            "shop",
            rig.nginx("shop", "server { listen 127.0.0.1:8002; return 200; }"),
            8002,
            flags=[],
        )
        rig.host(
            "edge",
            rig.nginx(
                "edge",
                (
                    "server { listen 127.0.0.1:8001 http2; "
                    "location / { proxy_pass http://127.0.0.1:8002; } }"
                ),
            ),
            8001,
            flags=[],
        )
        for _ in range(TIMES):
            subprocess.run(
                [
                    "curl",
                    "-s",
                    "--http2-prior-knowledge",
                    "-d",
                    "a=b",
                    f"http://127.0.0.1:8001{PATH}",
                ],
                check=True,
            )
    found = rig.requests()
    assert len(found) == TIMES
    ids = {(hop["tier"], hop["endpoint"]) for r in found for hop in r["hops"]}
    print(sorted(ids))
    count = len({name for _, name in ids})
    return count != 1, f"{count} ids for POST {PATH}"


broken, figure = test(Rig())
verdict(not broken, figure)
