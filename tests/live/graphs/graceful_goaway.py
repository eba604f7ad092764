"""An HTTP/2 client sends GOAWAY with its request in flight, and waits on for the reply.

CASE=crash: the server then drops the connection, so all have failed.
CASE=stall: replies hang in a call after their heads.
CONTROL=1: the client closes its session only after the stream's end.
"""

import json
import os
import subprocess
import time

from tests.live.support.graphs import Rig, median, ms
from tests.live.support.script import CONTROL, LIVE, keep, kept, verdict

CASE, COUNT = os.environ.get("CASE", "crash"), 10
GO = """package main
import ("io"; "net"; "net/http"; "time"; "golang.org/x/net/http2")
func serve(line net.Conn) {
  handler := func(w http.ResponseWriter, r *http.Request) {
    if r.URL.Path == "/crash" { time.Sleep(300 * time.Millisecond); line.Close(); return }
    w.Header().Set("Content-Type", "application/json")
    w.Write([]byte("["))
    w.(http.Flusher).Flush()
    answer, _ := http.Get("http://127.0.0.1:9000/")
    io.Copy(w, answer.Body)
  }
  (&http2.Server{}).ServeConn(line, &http2.ServeConnOpts{Handler: http.HandlerFunc(handler)})
}
func main() {
  listener, _ := net.Listen("tcp", ":8000")
  for { line, _ := listener.Accept(); go serve(line) }
}
"""
DB = """require("http").createServer((_, reply) => setTimeout(() => reply.end("1"), 14000))
  .listen(9000)"""
CLIENT = """for (let i = 0; i < %d; i++) setTimeout(() => {
  const link = require("http2").connect("http://127.0.0.1:8000").on("error", () => {});
  const began = Date.now();
  let status = 0;
  link.request({":path": "/%s"}).resume().on("error", () => {})
    .on("response", head => status = head[":status"])
    .on("close", () => { console.log(`[${status}, ${Date.now() - began}]`); link.close(); });
  if (!%d) setTimeout(() => link.close(), 50);
}, 400 * i)""" % (
    COUNT,
    CASE,
    CONTROL,
)

rig = Rig()
if LIVE:
    rig.host("db", ["node", "-e", DB], 9000)
    rig.host("web", [rig.go("web", GO)], 8000)
    time.sleep(2)
    seen = list(map(json.loads, subprocess.check_output(["node", "-e", CLIENT]).splitlines()))
    keep(seen)
seen = kept()
found = [each for each in rig.requests() if each["hops"][0]["tier"] == "web"]
failures = sum(status == 0 for status, _ in seen)
failed = sum(bool(each.get("failed")) for each in found)
took, listed = median(each for _, each in seen), median(map(ms, found))
verdict(
    len(found) == COUNT and failed == failures and abs(took - listed) < 60,
    f"{len(found)} of {COUNT} listed, {failed} of {failures} failed, {listed:.0f} ms for {took}",
)
