"""The Python service as an application for Gunicorn."""

import json
import time
from typing import Any, Callable

from lab.suite.services.python_backends import Request
from lab.suite.services.python_work import Work, write_truth


def application(settings: str) -> Callable[[Any, Any], list[bytes]]:
    config = json.loads(settings)
    work = Work(config)

    def answer(environment: Any, start_reply: Any) -> list[bytes]:
        start = time.monotonic_ns()
        request = work(Request.parse(f"GET {environment['PATH_INFO']}".encode()))
        client = environment["REMOTE_ADDR"], environment["REMOTE_PORT"]
        request.log(request.hop, config["host"], client, start)
        write_truth(config, request)
        start_reply("200 OK", [("Content-Length", "3")])
        return [b"ok\n"]

    return answer
