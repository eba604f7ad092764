"""With no fault, 4 to 5% of a server's outside requests are stored as `unknown`, and so not
counted.

A traced nginx calls the server from the address from which its untraced clients call too. Here that
is loopback; SNAT does the same. It lasts for 60 s after the start of nginx's collector. CONTROL=1:
nginx calls from another address. Needs nginx.
"""

import time

from tests.live.support.recorded import (
    CLUSTER,
    CONTROL,
    await_port,
    get,
    log_of,
    need,
    nginx,
    objects,
    serve,
    trace,
    until,
    verdict,
)

serve()
collectors = []
bind = "proxy_bind 127.0.0.9;" if CONTROL else ""
for name, port, place in (
    ("api", 9001, "return 200 ok;"),
    ("web", 8001, f"{bind} proxy_pass http://127.0.0.1:9001;"),
):
    command = nginx(f"server {{ listen 127.0.0.1:{port}; location / {{ {place} }} }}", name)
    own = [f"--host={name}", f"--tier={name}", f"--spool=spool-{name}"]
    collectors.append(trace(name, "collect", CLUSTER, *own, "--", *command))
    await_port(port)
time.sleep(3)
COUNT = 1500
for turn in range(COUNT):
    if turn % 20 == 0:
        need(b" 200 " in get(8001, "/home"), "no reply from web")
    need(b" 200 " in get(9001, "/orders"), "no reply from api")
    time.sleep(0.007)
time.sleep(3)
for collector in collectors:
    collector.terminate()
    collector.wait(60)
    need(" 0 lost" in log_of(collector), "events were lost")
ask = ["requests", CLUSTER, "--range=5m", "--entry=api"]
until(lambda: all(r["final"] for r in objects(*ask, "--origin=all")), 30, "final results")
everything, counted = objects(*ask, "--origin=all"), objects(*ask)
need(len(everything) == COUNT, f"{len(everything)} requests of any origin")
moments = [int(r["start_ns"]) % 500_000_000 / 1e6 for r in everything if r["origin"] != "outside"]
if moments:
    print(f"they began {min(moments):.0f} to {max(moments):.0f} ms into their windows")
verdict(
    len(counted) == COUNT,
    f"{COUNT} outside requests",
    f"{len(counted)}, and {len(moments)} unknown",
)
