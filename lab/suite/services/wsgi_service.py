"""The Python service as an application for Gunicorn."""

import json
import time
from typing import Any, Callable

from lab.suite.services.python_backends import Request
from lab.suite.services.python_service import Service


def application(config: str) -> Callable[[Any, Any], list[bytes]]:
    service = Service(json.loads(config))

    def answer(environment: Any, start_reply: Any) -> list[bytes]:
        start = time.monotonic_ns()
        request = Request.parse(f"GET {environment['PATH_INFO']}".encode())
        service.work(request)
        client = environment["REMOTE_ADDR"], environment["REMOTE_PORT"]
        request.log(request.hop, service.config["host"], client, start)
        service.write_truth(request)
        start_reply("200 OK", [("Content-Length", "3")])
        return [b"ok\n"]

    return answer
