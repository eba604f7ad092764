"""Clients leave a Go server's streamed reply after 0.5 s. Its handler goes on calling for 1 s.

No callee may count as a request. CONTROL=1: the clients stay.
"""

import time

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, run, verdict

STORE = "require('http').createServer((q, r) => setTimeout(() => r.end('1'), 200)).listen(9000)"
WEB = """package main
import ("io"; "net/http")
func main() {
  http.ListenAndServe(":8000", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
    for page := 0; page < 8; page++ {
      w.Write([]byte("rows"))
      w.(http.Flusher).Flush()
      answer, _ := http.Get("http://127.0.0.1:9000/")
      io.ReadAll(answer.Body)
    }
  }))
}
"""

rig = Rig()
if LIVE:
    rig.host("store", ["node", "-e", STORE], 9000)
    rig.host("web", [rig.go("web", WEB)], 8000)
    time.sleep(2)
    for _ in range(5):
        run("curl", "-s", "-m", 9 if CONTROL else 0.5, "http://127.0.0.1:8000/export")
        time.sleep(1.3)
invented = sum(each["hops"][0]["tier"] == "store" for each in rig.requests())
verdict(not invented, f"{invented} of 40 callees are requests")
