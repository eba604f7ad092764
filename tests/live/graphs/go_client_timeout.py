"""In Go, a connect that http.Client's Timeout gives up must be `external`, and is often `wait`.

CONTROL=1: net.DialTimeout gives it up.
"""

import http.client
import socket
import time
from collections import Counter

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, need, verdict

APP = """package main
import ("net"; "net/http"; "time")
func main() {
  http.HandleFunc("/dial", func(http.ResponseWriter, *http.Request) {
    net.DialTimeout("tcp", "127.0.0.1:9000", 200*time.Millisecond)
  })
  http.HandleFunc("/get", func(http.ResponseWriter, *http.Request) {
    (&http.Client{Timeout: 200*time.Millisecond}).Get("http://127.0.0.1:9000/")
  })
  http.ListenAndServe("127.0.0.1:8004", nil)
}"""

rig = Rig()
if LIVE:
    silent = socket.create_server(("127.0.0.1", 9000), backlog=0)
    fills_its_queue = socket.create_connection(("127.0.0.1", 9000))
    rig.host("app", [rig.go("app", APP)], 8004)
    link = http.client.HTTPConnection("127.0.0.1", 8004)
    for _ in range(20):
        get(8004, "/dial" if CONTROL else "/get", link=link)
        time.sleep(0.05)
kinds = Counter(request["blame"][0]["kind"] for request in rig.requests())
need(kinds.total() == 20, "not every request was traced")
verdict(kinds["external"] >= 19, f"the first owners are {dict(kinds)}")
