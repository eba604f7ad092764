"""A handler with no await computes on the event loop.

It becomes popular, and every other endpoint waits behind it.
"""

import sys

from tests.live.support.script import CONTROL, write
from tests.live.support.verdicts import holder, run

APP = """
import asyncio, hashlib, os
def summarise(): hashlib.pbkdf2_hmac("sha256", b"a", b"b", 150000)
async def app(scope, receive, send):
    if scope["path"] == "/summary":
        await asyncio.to_thread(summarise) if os.environ.get("CONTROL") else summarise()
    await send({"type": "http.response.start", "status": 200,
                "headers": [(b"content-length", b"2")]})
    await send({"type": "http.response.body", "body": b"ok"})
"""


def main(case):
    write("api.py", APP)
    case.trace(
        "api-1",
        [
            sys.executable,
            "-m",
            "uvicorn",
            "--port",
            24000,
            "--lifespan",
            "off",
            "--log-level",
            "error",
            "--timeout-keep-alive",
            100,
            "api:app",
        ],
        24000,
    )
    case.drive(24000, lambda t: {"/read": 100, "/summary": 5 if t > 0 else 0})
    case.judge(
        "api-1 computes /summary on its loop, and /read queues behind it",
        path="/read",
        least=0 if CONTROL else 2,
        right=lambda cause: cause["host"] == "api-1"
        and "cpu" in (cause["kind"], holder(cause).get("doing")),
    )


run(main)
