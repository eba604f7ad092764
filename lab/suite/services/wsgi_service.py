"""The Python service as a WSGI application. As a program, it runs under the server named."""

import asyncio
import json
import socket
import sys
import time
from importlib import import_module
from typing import Any, Callable

from lab.suite.services.python_backends import Request, split_address
from lab.suite.services.python_work import Work, write_truth


def _client(environment: Any) -> Any:
    if "uwsgi.version" not in environment:
        return environment["REMOTE_ADDR"], environment["REMOTE_PORT"]
    descriptor = import_module("uwsgi").connection_fd()
    with socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as copy:
        return copy.getpeername()


def application(settings: str) -> Callable[[Any, Any], list[bytes]]:
    config = json.loads(settings)
    work = Work(config)

    def answer(environment: Any, start_reply: Any) -> list[bytes]:
        start = time.monotonic_ns()
        request = work(Request.parse(f"GET {environment['PATH_INFO']}".encode()))
        request.log(request.hop, config["host"], _client(environment), start)
        write_truth(config, request)
        start_reply("200 OK", [("Content-Length", "3")])
        return [b"ok\n"]

    return answer


def _in_threads(answer: Callable[[Any, Any], list[bytes]]) -> Any:
    """For an event loop, which runs it in its executor."""

    async def asgi(scope: Any, _: Any, send: Any) -> None:
        address, port = scope["client"]
        environment = {"PATH_INFO": scope["path"], "REMOTE_ADDR": address, "REMOTE_PORT": port}
        (body,) = await asyncio.to_thread(answer, environment, lambda *_: None)
        headers = [(b"content-length", b"3")]
        await send({"type": "http.response.start", "status": 200, "headers": headers})
        await send({"type": "http.response.body", "body": body})

    return asgi


def serve(server: str, settings: str) -> None:
    host, port = split_address(json.loads(settings)["listen"])
    module = import_module(server)
    if server == "waitress":
        module.serve(application(settings), host=host, port=port, threads=8, connection_limit=900)
    elif server == "cheroot.wsgi":
        module.Server((host, port), application(settings), request_queue_size=1024).start()
    else:
        module.run(_in_threads(application(settings)), host=host, port=port, lifespan="off")


if __name__ == "__main__":
    serve(*sys.argv[1:])
