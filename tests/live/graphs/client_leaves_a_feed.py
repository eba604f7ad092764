"""Clients leave the HTTP/2 feeds of a Go server, which does nothing wrong. None has failed.

They say goodbye inside TLS and then close. Go reads that, and closes before the FIN has come.
CLIENT=curl or go: other clients. PLAIN=1: no TLS. CONTROL=1: the client cancels its stream first.
"""

import os
import subprocess
import time

from tests.live.support.graphs import Rig, median, ms
from tests.live.support.script import CONTROL, LIVE, need, run, verdict

PLAIN, COUNT = bool(os.environ.get("PLAIN")), 20
GO = """package main
import ("crypto/tls"; "io"; "net"; "net/http"; "os"; "time"
  "golang.org/x/net/http2"; "golang.org/x/net/http2/h2c")
func serve(w http.ResponseWriter, r *http.Request) {
  kind := map[string]string{"/events": "text/event-stream", "/grpc": "application/grpc"}[r.URL.Path]
  if kind == "" { kind = "application/json" }
  w.Header().Set("Content-Type", kind)
  for {
    w.Write([]byte("data: {\\"price\\": 12345}\\n\\n"))
    w.(http.Flusher).Flush()
    select { case <-r.Context().Done(): return; case <-time.After(200 * time.Millisecond): }
  }
}
func main() {
  switch os.Args[1] {
  case "plain":
    http.ListenAndServe(":8000", h2c.NewHandler(http.HandlerFunc(serve), &http2.Server{}))
  case "tls": http.ListenAndServeTLS(":8000", "c.pem", "k.pem", http.HandlerFunc(serve))
  default:
    var line net.Conn
    line, _ = tls.Dial("tcp", "127.0.0.1:8000",
      &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
    link, _ := (&http2.Transport{}).NewClientConn(line)
    request, _ := http.NewRequest("GET", os.Args[1], nil)
    reply, _ := link.RoundTrip(request)
    go io.Copy(io.Discard, reply.Body)
    time.Sleep(700 * time.Millisecond)
    link.Close()
  }
}
"""
NODE = (
    """const url = new URL(process.argv[1]);
const link = require("http2").connect(url.origin, {rejectUnauthorized: false});
const feed = link.request({":path": url.pathname}).resume();
if (%d) setTimeout(() => feed.close(8), 600);
setTimeout(() => link.destroy(), 700)"""
    % CONTROL
)

run(*"openssl req -x509 -newkey rsa:2048 -nodes -keyout k.pem -out c.pem -subj /CN=a".split())
rig = Rig()
if LIVE:
    web = rig.go("web", GO)
    rig.host("web", [web, "plain" if PLAIN else "tls"], 8000)
    time.sleep(2)
    command = {
        "node": ["node", "-e", NODE],
        "go": [web],
        "curl": "curl -sk -o /dev/null -m 0.7 --http2-prior-knowledge".split(),
    }[os.environ.get("CLIENT", "node")]
    clients = []
    for turn in range(COUNT):
        url = f"http{'' if PLAIN else 's'}://127.0.0.1:8000/{('feed', 'events')[turn % 2]}"
        clients.append(subprocess.Popen([*command, url]))
        time.sleep(0.35)
    for client in clients:
        client.wait()
found = rig.requests()
need(len(found) >= COUNT // 2, f"only {len(found)} are listed")
failed = [each for each in found if each.get("failed")]
verdict(
    not failed,
    f"{len(failed)} of {len(found)} failed, in {median(map(ms, failed)):.0f} ms: "
    f"{sorted({str(each.get('endpoint')) for each in failed})}; "
    f"the others take {median(ms(each) for each in found if each not in failed):.0f} ms",
)
