"""A request that upgrades to HTTP/2 ends at its 101.

`curl --http2` asks for that upgrade on a plain connection. CONTROL=1 uses HTTP/1.1 throughout.
"""

import subprocess
import time

from tests.live.support.graphs import Rig, draw, median, ms
from tests.live.support.script import CONTROL, LIVE, keep, kept, verdict

APP = """package main
import ("io"; "net/http"; "time"; "golang.org/x/net/http2"; "golang.org/x/net/http2/h2c")
func main() {
  http.ListenAndServe("127.0.0.1:8001", h2c.NewHandler(
      http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
    time.Sleep(200 * time.Millisecond)
    answer, _ := http.Get("http://127.0.0.1:8002/row")
    io.Copy(io.Discard, answer.Body)
    w.WriteHeader(500)
  }), &http2.Server{}))
}
"""
TIMES = 10


def test(rig):
    if LIVE:
        rig.host("store", rig.nginx("store", "server { listen 127.0.0.1:8002; return 200; }"), 8002)
        rig.host("shop", [rig.go("shop", APP)], 8001)
        time.sleep(1)
        took = [
            1000
            * float(
                subprocess.check_output(
                    [
                        "curl",
                        "-so",
                        "/dev/null",
                        "-w",
                        "%{time_total}",
                        "--http1.1" if CONTROL else "--http2",
                        "http://127.0.0.1:8001/pay",
                    ]
                )
            )
            for _ in range(TIMES)
        ]
        keep(took)
    took = kept()
    found = rig.requests()
    pay = [r for r in found if r.get("endpoint") == "GET /pay"]
    print(*map(draw, found[-2:]), sep="\n")
    failed = sum(bool(r.get("failed")) for r in pay)
    return (
        len(found) != TIMES or failed < TIMES or median(map(ms, pay)) < median(took) - 50,
        (
            f"{TIMES} requests of {median(took):.1f} ms got a 500; stitch lists {len(found)}, "
            f"says {median(map(ms, pay)):.1f} ms, and {failed} failed"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
