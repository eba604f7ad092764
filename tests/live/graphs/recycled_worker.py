"""gunicorn recycles its workers under clients that keep connections alive, and retry unseen.

Every client gets 200. CONTROL=1: no recycling.
"""

import sys
import time

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, keep, kept, run, verdict, write

GO = """package main
import ("fmt"; "io"; "net/http"; "sync"; "time")
func main() {
  http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 16
  var all sync.WaitGroup
  for i := 0; i < 10; i++ {
    all.Add(1)
    go func(i int) {
      defer all.Done()
      for n := 0; n < 150; n++ {
        reply, failure := http.Get("http://127.0.0.1:8000/a")
        if failure == nil { io.ReadAll(reply.Body) }
        fmt.Println(failure == nil)
        time.Sleep(time.Duration(10 + i) * time.Millisecond)
      }
    }(i)
  }
  all.Wait()
}
"""
APP = """import time
def app(_, start):
    time.sleep(0.005); start("200 OK", [("Content-Length", "2")]); return [b"ok"]
"""
write("app.py", APP)
rig = Rig()
if LIVE:
    client = rig.go("client", GO)
    flags = "--threads=8", "-w2", f"--max-requests={0 if CONTROL else 200}"
    rig.host("web", [sys.executable, "-m", "gunicorn", *flags, "app:app"], 8000)
    time.sleep(1)
    seen = run(client).stdout.split()
    keep(seen)
seen = kept()
found = rig.requests()
failed, errors = sum(bool(each.get("failed")) for each in found), seen.count("false")
verdict(
    (len(found), failed) == (len(seen), errors),
    f"{len(found)} listed of {len(seen)}, {failed} failed of {errors}",
)
