"""A goroutine's wait for a connect that gets no answer, or for a UDP peer, names no peer."""

import socket
import subprocess
import threading
import time

from tests.live.support.graphs import Rig, get, ms
from tests.live.support.script import LIVE, need, verdict

APP = """package main
import ("net"; "net/http"; "time")
func main() {
  http.HandleFunc("/connect", func(http.ResponseWriter, *http.Request) {
    net.DialTimeout("tcp", "127.0.0.5:5432", 200*time.Millisecond)
  })
  http.HandleFunc("/udp", func(http.ResponseWriter, *http.Request) {
    c, _ := net.Dial("udp", "127.0.0.1:5353")
    c.Write([]byte("q")); c.Read(make([]byte, 9)); c.Close()
  })
  http.ListenAndServe("127.0.0.1:8002", nil)
}"""
DROP = """add table ip t; add chain ip t c { type filter hook input priority 0; }
add rule ip t c ip daddr 127.0.0.5 drop"""


def answer(peer):
    while True:
        data, asker = peer.recvfrom(9)
        time.sleep(0.2)
        peer.sendto(data, asker)


subprocess.run(["nft", DROP], check=True)
peer = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
peer.bind(("127.0.0.1", 5353))
threading.Thread(target=answer, args=[peer], daemon=True).start()
rig = Rig()
if LIVE:
    rig.host("app", [rig.go("app", APP)], 8002)
    for path in ["/connect", "/udp"] * 10:
        get(8002, path)
firsts = [r["blame"][0] for r in rig.requests() if ms(r) > 150]
need(len(firsts) == 20, "not every request was traced")
named = sum(row["kind"] == "external" and "peer" in row for row in firsts)
verdict(named > 16, f"{named} of 20 waits name their peer")
