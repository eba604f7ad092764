"""An HTTP/2 client sees a 503, and does not read its body. stitch has no status and no failure.

The client is Go's, with the usual `if status != 200 { Body.Close() }`. The server is Go's too.
CONTROL=1: the same programs speak HTTP/1.1. Needs Go and openssl.
"""

import os

from tests.live.support.recorded import (
    CONTROL,
    DIR,
    certificate,
    finish,
    host,
    line,
    need,
    run,
    verdict,
    write,
)

write(
    "app.go",
    """package main
import ("crypto/tls"; "fmt"; "io"; "net/http"; "os"; "time")
func main() {
  if os.Args[1] == "server" {
    http.ListenAndServeTLS("127.0.0.1:8001", "c.pem", "k.pem", http.HandlerFunc(
      func(w http.ResponseWriter, r *http.Request) {
        w.Header().Set("Content-Length", "6500")
        if r.URL.Path == "/orders" { w.WriteHeader(503) }
        w.Write(make([]byte, 6000))  // The top of the page. It is more than Go buffers.
        time.Sleep(20 * time.Millisecond)
        w.Write(make([]byte, 500))
      }))
  }
  client := http.Client{Transport: &http.Transport{ForceAttemptHTTP2: os.Args[1] == "2",
    TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
  for n := 0; n < 40; n++ {
    reply, err := client.Get("https://127.0.0.1:8001" + os.Args[2])
    if err != nil { panic(err) }
    fmt.Println(reply.Proto, reply.StatusCode)
    if reply.StatusCode == 200 { io.Copy(io.Discard, reply.Body) }
    reply.Body.Close()
    time.Sleep(40 * time.Millisecond)
  }
}
""",
)
cache = os.environ.get("GOCACHE", f"{DIR}/cache")
built = run("go", "build", "-o", "app", "app.go", env=dict(os.environ, GOCACHE=cache), timeout=150)
need(built.returncode == 0, built.stderr)
certificate()
host("api", [f"{DIR}/app", "server"], 8001)
version = "1" if CONTROL else "2"
run("./app", version, "/health")  # The process gets its probes.
seen = run("./app", version, "/orders").stdout.splitlines()
need(seen == [f"HTTP/{'1.1' if CONTROL else '2.0'} 503"] * 40, f"the client saw {set(seen)}")
orders = [r for r in finish() if r.get("endpoint") == "GET /orders"]
need(len(orders) == 40, f"{len(orders)} were listed")
print(line(orders[-1]))
failed = sum(bool(r.get("failed")) for r in orders)
unmarked = sum(not r.get("failed") and not r["doubts"] for r in orders)
verdict(failed == 40, "40 failed with 503", f"{failed} failed; {unmarked} others have no doubt")
