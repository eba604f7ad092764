"""Inside TLS, a reply with neither a length nor chunks lasts until the close that ends it.

CONTROL=1: it has a length, so the client does not wait.
"""

import time

from tests.live.support.graphs import Rig, median, ms
from tests.live.support.script import CONTROL, LIVE, keep, kept, need, run, verdict

APP = """package main
import ("crypto/tls"; "os"; "time")
func main() {
  pair, _ := tls.LoadX509KeyPair("cert.pem", "key.pem")
  config := &tls.Config{Certificates: []tls.Certificate{pair}}
  server, _ := tls.Listen("tcp", "127.0.0.1:8005", config)
  for {
    peer, _ := server.Accept()
    peer.Read(make([]byte, 999))
    peer.Write([]byte("HTTP/1.0 200 OK\\r\\n" + os.Args[1] + "\\r\\nok"))
    time.Sleep(500 * time.Millisecond)
    peer.Close()
  }
}"""

keys = "req -x509 -newkey rsa:2048 -nodes -subj /CN=app -keyout key.pem -out cert.pem"
run("openssl", *keys.split()).check_returncode()
rig = Rig()
if LIVE:
    rig.host("app", [rig.go("server", APP), "Content-Length: 2\r\n" if CONTROL else ""], 8005)
    waited = []
    for _ in range(3):
        time.sleep(1)
        done = run("curl", "-sk", "-o/dev/null", "-w%{time_total}", "https://127.0.0.1:8005/")
        waited.append(1000 * float(done.stdout))
    keep(waited)
waited = kept()
found = rig.requests()
need(len(found) == 3, "not every request was traced")
listed, true = median(map(ms, found)), median(waited)
verdict(abs(listed - true) < 200, f"requests of {true:.0f} ms are listed as {listed:.0f} ms")
