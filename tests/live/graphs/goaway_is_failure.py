"""nginx ends each HTTP/2 connection with GOAWAY after 100 requests. Its client sees no error.

Streams that crossed the GOAWAY are sent again on a new connection. CONTROL=1: there is no limit.
"""

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, need, run, verdict

GO = """package main
import ("crypto/tls"; "io"; "net"; "net/http"; "sync"; "time"; "golang.org/x/net/http2")
func main() {
  dial := func(kind, to string, _ *tls.Config) (net.Conn, error) { return net.Dial(kind, to) }
  client := &http.Client{Transport: &http2.Transport{AllowHTTP: true, DialTLS: dial}}
  var all sync.WaitGroup
  for i := 0; i < 8; i++ {
    all.Add(1)
    go func() {
      defer all.Done()
      for j := 0; j < 250; j++ {
        reply, problem := client.Get("http://127.0.0.1:8000/items")
        if problem != nil || reply.StatusCode != 200 { panic(problem) }
        io.Copy(io.Discard, reply.Body)
        reply.Body.Close()
        time.Sleep(time.Duration(j * 7 % 11) * time.Millisecond)
      }
    }()
  }
  all.Wait()
}
"""
rig = Rig()
if LIVE:
    client, limit = rig.go("client", GO), 100000 if CONTROL else 100
    server = f"server {{ listen 8000 http2; keepalive_requests {limit}; return 200 ok; }}"
    rig.host("web", rig.nginx("web", server), 8000)
    need(run(client).returncode == 0, "the client saw an error")
found = rig.requests()
failed = sum(bool(each.get("failed")) for each in found)
verdict(failed == 0, f"{len(found)} listed of 2000, and {failed} failed; the client saw no error")
