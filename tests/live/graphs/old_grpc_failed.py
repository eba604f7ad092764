"""On a gRPC connection that is older than the collector, calls that succeed are marked `failed`.

The server adds a trailer with a small number. CONTROL=1 starts the collector before the connection.
"""

import time

import grpc

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, verdict

APP = """package main
import ("net"; "strconv"; "google.golang.org/grpc"; "google.golang.org/grpc/metadata"
  "github.com/golang/protobuf/ptypes/empty")
func main() {
  calls := 0
  listener, _ := net.Listen("tcp", "127.0.0.1:8001")
  grpc.NewServer(grpc.UnknownServiceHandler(func(_ interface{}, stream grpc.ServerStream) error {
    stream.RecvMsg(&empty.Empty{})
    calls++
    stream.SetTrailer(metadata.Pairs("x-rows-read", strconv.Itoa(calls % 20)))
    return stream.SendMsg(&empty.Empty{})
  })).Serve(listener)
}
"""
TIMES = 400


def test(rig):
    if LIVE:
        server = rig.plain("server", [rig.go("store", APP)], 8001)
        if CONTROL:
            rig.host("store", server.pid)
        call = grpc.insecure_channel("127.0.0.1:8001").unary_unary("/shop.Store/Get")
        call(b"")
        if not CONTROL:
            rig.host("store", server.pid)
        time.sleep(1)
        for _ in range(TIMES):
            call(b"")  # Any status but OK would raise.
            time.sleep(0.005)
    found = rig.requests()
    assert abs(len(found) - TIMES) < 5, len(found)
    failed = sum(bool(r.get("failed")) for r in found)
    return failed > 0, f"all {TIMES} calls succeeded; {failed} of {len(found)} are marked failed"


broken, figure = test(Rig())
verdict(not broken, figure)
