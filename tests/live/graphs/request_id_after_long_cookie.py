"""With `--name-clients`, a request whose id follows 2 KiB of cookies is not found by
`--request-id`.

It hits the first such request on a kept connection that the collector has already seen. CONTROL=1:
the cookie has 1,000 bytes. Needs nginx.
"""

import http.client
import time

from lab.rig.programs import STITCH
from tests.live.support.recorded import CONTROL, finish, host, line, need, nginx, run, verdict

host("web", nginx("server { listen 127.0.0.1:8001; return 200 ok; }"), 8001, ["--name-clients"])
ids = []
for connection in range(10):
    link = http.client.HTTPConnection("127.0.0.1", 8001)
    for turn in range(3):
        ids.append(f"request-{connection}-{turn}")
        cookie = "a=" + "c" * (1000 if CONTROL else 3000)
        link.request("GET", "/orders", headers={"Cookie": cookie, "X-Request-Id": ids[-1]})
        need(link.getresponse().read() == b"ok", "no reply")
        time.sleep(0.3)
listed = finish()
need(len(listed) == len(ids), f"{len(listed)} were listed")
lacking = [r for r in listed if "request_id" not in r["hops"][0]]
for request in lacking[:1]:
    print(line(request))
missed = [
    one
    for one in ids
    if not run(STITCH, "requests", "--input=recordings", f"--request-id={one}", "--json").stdout
]
verdict(not missed, "all 30 are found", f"{len(missed)} are not: {missed[:3]}")
