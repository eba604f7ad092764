"""All requests on an HTTP/2 connection get a 503, which it first carried before it was traced. From
then on that header is only an index, and `why` says calm with no doubt.

CONTROL=1: the connection has carried no 503 before.
"""

import time

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, spawn, verdict, write

SOURCE = """package main
import ("crypto/tls"; "net"; "net/http"; "os"; "time"
        "golang.org/x/net/http2"; "golang.org/x/net/http2/h2c")
func main() {
    if len(os.Args) == 1 {
        serve := func(w http.ResponseWriter, r *http.Request) {
            if r.URL.Path == "/bad" { w.WriteHeader(503) }
        }
        http.ListenAndServe(":8001", h2c.NewHandler(http.HandlerFunc(serve), &http2.Server{}))
    }
    dial := func(kind, to string, _ *tls.Config) (net.Conn, error) { return net.Dial(kind, to) }
    client := http.Client{Transport: &http2.Transport{AllowHTTP: true, DialTLS: dial}}
    for path := os.Args[1]; ; time.Sleep(10 * time.Millisecond) {
        if reply, err := client.Get("http://127.0.0.1:8001" + path); err == nil {
            reply.Body.Close()
        }
        path = "/good"
        if _, err := os.Stat("broken"); err == nil { path = "/bad" }
    }
}
"""

rig = Rig()
program = rig.go("h2", SOURCE)
server = rig.plain("server", [program], 8001)
spawn([program, "/good" if CONTROL else "/bad"], "client")
time.sleep(1)
rig.host("web", server.pid)
time.sleep(8)
write("broken", "")
time.sleep(8)
rig.requests()
(why,) = rig.ask("why")
verdict(why["failures"] or why["doubts"], why["verdict"])
