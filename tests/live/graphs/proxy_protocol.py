"""The PROXY protocol's header hides HTTP, counts as a request, or starts the clock of the request
after it.

An untraced HAProxy stands for a cloud's load balancer. CONTROL=1 leaves the PROXY header out.
"""

import http.client
import subprocess
import time

from tests.live.support.graphs import Rig, get, median, ms
from tests.live.support.script import CONTROL, LIVE, keep, kept, verdict, write

TIMES = 50


def test(rig):
    if LIVE:
        listen, send = ("", "") if CONTROL else ("proxy_protocol", "send-proxy-v2")
        rig.host(
            "nginx",
            rig.nginx(
                "nginx",
                f"""server {{ listen 127.0.0.1:8001 {listen};
        listen 127.0.0.1:8002 http2 {listen}; location / {{ return 500; }} }}""",
            ),
            8001,
        )
        rig.plain(
            "balancer",
            [
                "haproxy",
                "-db",
                "-f",
                write(
                    "haproxy.cfg",
                    f"""defaults
  mode tcp
  timeout connect 5s
  timeout client 50s
  timeout server 50s
listen one
  bind 127.0.0.1:9001
  server nginx 127.0.0.1:8001 {send}
listen two
  bind 127.0.0.1:9002
  server nginx 127.0.0.1:8002 {send}
""",
                ),
            ],
            9002,
        )
        for number in range(1, TIMES + 1):
            assert (
                get(9001, "/pay", headers={"traceparent": f"00-{number:032x}-{1:016x}-01"})[0]
                == 500
            )
            subprocess.run(
                [
                    "curl",
                    "-so",
                    "/dev/null",
                    "--http2-prior-knowledge",
                    "http://127.0.0.1:9002/pay",
                ],
                check=True,
            )
        waited = []
        for _ in range(10):  # A browser or a pool connects ahead.
            link = http.client.HTTPConnection("127.0.0.1", 9001)
            link.connect()
            time.sleep(0.2)
            waited.append(get(0, "/ahead", link=link)[1])
            link.close()
        keep(waited)
    waited = kept()
    found = rig.requests()
    ahead = [r for r in found if r.get("endpoint") == "GET /ahead"]
    one, two = (
        [r for r in found if r["hops"][0]["server"].endswith(port) and r not in ahead]
        for port in (":8001", ":8002")
    )
    good = [sum(bool(r.get(field)) for r in one) for field in ("failed", "endpoint", "trace_id")]
    return (
        min(good) < TIMES or len(two) != TIMES or median(map(ms, ahead)) > 50,
        (
            f"of {TIMES} HTTP/1 requests with a 500, {good[0]} are failed, {good[1]} have an"
            f" endpoint and {good[2]} a trace id; {TIMES} HTTP/2 requests are listed as {len(two)};"
            f" requests of {median(waited):.1f} ms on connections opened ahead are listed as"
            f" {median(map(ms, ahead)):.1f} ms"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
