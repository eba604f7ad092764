"""A handler asks a healthy server with a blocking client, on the event loop."""

import sys
import time

from tests.live.support.script import write
from tests.live.support.verdicts import run

APP = """
from urllib.request import ProxyHandler, build_opener
client = build_opener(ProxyHandler({}))
async def app(scope, receive, send):
    if scope["path"] == "/price":
        client.open("http://127.0.0.1:24001/", timeout=5).read()
    await send({"type": "http.response.start", "status": 200,
                "headers": [(b"content-length", b"2")]})
    await send({"type": "http.response.body", "body": b"ok"})
"""
FLAGS = "--port 24000 --lifespan off --log-level error --timeout-keep-alive 100"


def rates(path):
    time.sleep(0.08)


def main(case):
    write("api.py", APP)
    case.service("rates-1", 24001, rates)
    case.trace("api-1", [sys.executable, "-m", "uvicorn", *FLAGS.split(), "api:app"], 24000)
    case.drive(24000, lambda t: {"/read": 60, "/price": 5 if t > 0 else 0})
    case.judge(
        "/price blocks the loop of api-1, and /read queues behind it",
        path="/read",
        right=lambda cause: all(
            words in cause["text"] for words in ("event loop", "blocked by GET /price", "rates-1")
        ),
    )


run(main)
