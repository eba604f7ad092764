"""The Python service behind gRPC, whose library polls on one thread and serves on a pool."""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc  # type: ignore[import]

from lab.suite.services.python_backends import Request, split_address
from lab.suite.services.python_work import Work, write_truth

CONFIG = json.loads(sys.argv[1])
WORK = Work(CONFIG)


def pay(message: bytes, context: Any) -> bytes:
    start = time.monotonic_ns()
    request = WORK(Request.parse(message))
    client = split_address(context.peer().removeprefix("ipv4:"))
    request.log(request.hop, CONFIG["host"], client, start)
    write_truth(CONFIG, request)
    return b"ok\n"


def main() -> None:
    methods = {"pay": grpc.unary_unary_rpc_method_handler(pay)}
    handlers = [grpc.method_handlers_generic_handler("lab", methods)]
    server = grpc.server(ThreadPoolExecutor(CONFIG.get("workers", 32)), handlers)
    server.add_insecure_port(CONFIG["listen"])
    server.start()
    server.wait_for_termination()


main()
