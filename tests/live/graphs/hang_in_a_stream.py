"""HTTP/2 replies begin, and then wait 13 s for a back end. Feeds beside them idle on purpose.

Only the former are hangs, and all that end by themselves last until then.
GO=1: the server is Go's, not Node's.
"""

import os
import subprocess
import sys

from tests.live.support.graphs import Rig, ms
from tests.live.support.script import LIVE, verdict, write

BACK = """import socket, threading, time
def serve(peer):
    time.sleep(13 if b"slow" in peer.recv(99) else 0)
    peer.sendall(b"ok")
server = socket.create_server(("127.0.0.1", 9000))
while True: threading.Thread(target=serve, args=(server.accept()[0],)).start()"""
NODE = """require("http2").createServer().on("stream", (stream, head) => {
  const path = head[":path"], type = {"/events": "text/event-stream", "/grpc": "application/grpc"};
  stream.on("error", () => {}).respond({"content-type": type[path] || "text/html"});
  if (path != "/watch") setTimeout(() => {
    const call = require("net").connect(9000, "127.0.0.1", () => call.write(head.pace));
    call.on("data", () => { call.destroy(); stream.destroyed || stream.end("ok") });
  }, 2);
}).listen(8000)"""
GO = """package main
import ("net"; "net/http"; "golang.org/x/net/http2"; "golang.org/x/net/http2/h2c")
func serve(w http.ResponseWriter, r *http.Request) {
  kind := map[string]string{"/events": "text/event-stream", "/grpc": "application/grpc"}[r.URL.Path]
  if kind == "" { kind = "text/html" }
  w.Header().Set("Content-Type", kind)
  w.(http.Flusher).Flush()
  if r.URL.Path == "/watch" { <-r.Context().Done(); return }
  call, _ := net.Dial("tcp", "127.0.0.1:9000")
  defer call.Close()
  call.Write([]byte(r.Header.Get("pace")))
  call.Read(make([]byte, 9))
  w.Write([]byte("ok"))
}
func main() {
  http.ListenAndServe(":8000", h2c.NewHandler(http.HandlerFunc(serve), &http2.Server{}))
}
"""
CLIENT = """const link = require("http2").connect("http://127.0.0.1:8000");
const ask = (path, pace) => link.request({":path": path, pace}).on("error", () => {}).resume();
const rest = ms => new Promise(done => setTimeout(done, ms));
(async () => {
  const steady = setInterval(() => ask("/page", "fast"), 50);
  await rest(6000);
  for (const path of ["/events", "/grpc", "/watch", "/page", "/page"]) {
    ask(path, "slow");
    await rest(1100);
  }
  const left = ask("/left", "slow");
  setTimeout(() => left.close(8), 5000);
  await rest(14000);
  process.exit();
})()"""

rig = Rig()
if LIVE:
    rig.host("back", [sys.executable, write("back.py", BACK)], 9000)
    by_go = os.environ.get("GO")
    rig.host("web", [rig.go("web", GO)] if by_go else ["node", write("web.js", NODE)], 8000)
    subprocess.run(["node", "-e", CLIENT], check=True)
found = [request for request in rig.requests() if request["hops"][0]["tier"] == "web"]
slow = [request for request in found if ms(request) > 1000]
seen = sorted((r["endpoint"], round(ms(r) / 1000), r["blame"][0]["tier"]) for r in slow)
start = min(request["start_ns"] for request in found) / 1e9
(why,) = rig.ask("why", "--entry=web", f"--range={start + 14}..{start + 15.5}")
verdict(
    why["hung"] == 3
    and [one[:2] for one in seen[:2]] == [("GET /events", 13), ("GET /grpc", 13)]
    and seen[2:] == [("GET /left", 5, "back")] + 2 * [("GET /page", 13, "back")],
    f"{why['hung']} of 3 hang; the slow requests are {seen}",
)
