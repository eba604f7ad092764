"""The load, and the log of what its clients saw."""

import http.client
import json
import math
import queue
import random
import ssl
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import asdict, dataclass
from pathlib import Path

from lab.apps.estate import USERS

TIMEOUT = 30
KEPT_IDLE = 20  # Seconds for which a client keeps a connection that it does not use.
MOST_AT_ONCE = 150  # For each stream.

_TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
_TLS.check_hostname, _TLS.verify_mode = False, ssl.CERT_NONE


@dataclass(frozen=True)
class Seen:
    """One request, timed from when its connection stood."""

    start: float
    end: float
    status: int  # 0 if no whole reply came.
    kind: str


def read_log(path: Path) -> list[Seen]:
    return [Seen(**json.loads(line)) for line in path.read_text().splitlines()]


def zipf(most: int) -> int:
    return min(most, int((most + 1) ** random.random()))


def prose(count: int, vocabulary: int) -> str:
    return " ".join(f"word{zipf(vocabulary)}" for _ in range(count))


class Client:
    """One user, with an address, a kept connection and cookies."""

    def __init__(self, front: str, log: Path) -> None:
        self.cookies: dict[str, str] = {}
        self._log = log
        self._used = 0.0
        self._link = http.client.HTTPSConnection(
            front, context=_TLS, timeout=TIMEOUT, source_address=(random.choice(USERS), 0)
        )

    def _exchange(
        self, method: str, path: str, body: str | None, headers: dict[str, str]
    ) -> tuple[int, bytes]:
        self._link.request(method, path, body and body.encode(), headers)
        reply = self._link.getresponse()
        data = reply.read()
        for cookie in reply.headers.get_all("Set-Cookie") or []:
            key, _, value = cookie.split(";")[0].partition("=")
            self.cookies[key] = value
        return reply.status, data

    def send(
        self, kind: str, path: str, body: object = None, headers: Mapping[str, str] | None = None
    ) -> tuple[int, bytes]:
        """A GET, or with a body a POST. A body that is no text goes as JSON."""
        fields = dict(headers or {})
        if body is not None and not isinstance(body, str):
            body, fields["Content-Type"] = json.dumps(body), "application/json"
        if self.cookies:
            fields["Cookie"] = "; ".join(f"{key}={value}" for key, value in self.cookies.items())
        start = time.time()
        if start - self._used > KEPT_IDLE:
            self._link.close()
        try:
            if not self._link.sock:
                self._link.connect()
                start = time.time()
            status, data = self._exchange("GET" if body is None else "POST", path, body, fields)
        except (OSError, http.client.HTTPException):
            status, data = 0, b""
            self._link.close()
        self._used = time.time()
        with self._log.open("a") as log:
            print(json.dumps(asdict(Seen(start, self._used, status, kind))), file=log)
        return status, data

    def must(
        self, path: str, body: object = None, headers: Mapping[str, str] | None = None
    ) -> bytes:
        """For setting an application up."""
        status, data = self.send("setup", path, body, headers)
        if not 200 <= status < 300:
            raise RuntimeError(f"{path} answered {status}: {data[:1000]!r}")
        return data


# Arrivals a second, and what each does.
Stream = tuple[float, Callable[[Client], object]]


def _offer(stream: Stream, new_client: Callable[[], Client]) -> None:
    rate, visit = stream
    idle: queue.LifoQueue[Client] = queue.LifoQueue()
    places = threading.Semaphore(MOST_AT_ONCE)

    def one(client: Client) -> None:
        try:
            visit(client)
        finally:
            idle.put(client)
            places.release()

    while True:
        time.sleep(random.expovariate(rate * (1 + 0.25 * math.sin(time.time() / 11))))
        if places.acquire(blocking=False):
            client = new_client() if idle.empty() else idle.get()
            threading.Thread(target=one, args=[client], daemon=True).start()


def start_load(streams: Sequence[Stream], new_client: Callable[[], Client]) -> None:
    """Open-loop Poisson arrivals that swell and ebb by a quarter, until this process ends."""
    for stream in streams:
        threading.Thread(target=_offer, args=[stream, new_client], daemon=True).start()
