"""Clients of a gRPC server in Python exit in mid-call. It does nothing wrong, so none has failed.

CONTROL=1: they cancel the call first.
"""

import subprocess
import sys

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, need, verdict

SERVER = """import grpc, time, concurrent.futures as futures
def watch(body, context):
    while context.is_active(): yield body; time.sleep(0.1)
def slow(body, context): time.sleep(1); return body
handlers = {"Watch": grpc.unary_stream_rpc_method_handler(watch),
            "Slow": grpc.unary_unary_rpc_method_handler(slow)}
server = grpc.server(futures.ThreadPoolExecutor(8),
                     [grpc.method_handlers_generic_handler("a.B", handlers)])
server.add_insecure_port("127.0.0.1:8000"); server.start(); server.wait_for_termination()"""
CLIENT = (
    """import grpc, os, sys, time
channel = grpc.insecure_channel("127.0.0.1:8000")
call = channel.unary_stream("/a.B/" + sys.argv[1])(b"hello")
time.sleep(0.35)
if %d: call.cancel(); time.sleep(0.05)
os._exit(0)"""
    % CONTROL
)
rig = Rig()
if LIVE:
    rig.host("web", [sys.executable, "-c", SERVER], 8000)
    for method in ["Watch", "Slow"] * 6:
        subprocess.run([sys.executable, "-c", CLIENT, method])
found = rig.requests()
need(len(found) == 12, f"{len(found)} of 12 are listed")
failed = [each["endpoint"] for each in found if each.get("failed")]
verdict(not failed, f"{len(failed)} of 12 failed: {sorted(set(failed))}")
