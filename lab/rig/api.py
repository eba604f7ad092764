"""Asks over HTTP."""

import http.client
import json
import ssl
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Reply:
    status: int  # 0 if no whole answer came.
    body: str
    note: str | None = None

    def lines(self) -> list[Any] | None:
        """Of a JSON answer, or None if there is none."""
        if self.status != 200:
            return None
        return [json.loads(line) for line in self.body.encode().splitlines()]


def get(address: str, path: str, timeout: float = 60, tls: ssl.SSLContext | None = None) -> Reply:
    """A path with no leading slash is a question to the API."""
    connection = http.client.HTTPConnection(address, timeout=timeout)
    if tls:
        connection = http.client.HTTPSConnection(address, timeout=timeout, context=tls)
    try:
        connection.request("GET", path if path.startswith("/") else f"/api/v1/{path}")
        reply = connection.getresponse()
        return Reply(reply.status, reply.read().decode(), reply.getheader("Stitch-Note"))
    except (OSError, http.client.HTTPException) as error:
        return Reply(0, repr(error))
    finally:
        connection.close()
