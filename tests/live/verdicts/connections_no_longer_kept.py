"""An application begins to connect for each call, and derives a key for the login each time."""

import hashlib
import threading
from http.client import HTTPConnection

from tests.live.support.servers import incident
from tests.live.support.verdicts import run

own = threading.local()


def store(path):
    pass


def app(path):
    if incident() or not hasattr(own, "connection"):
        own.connection = HTTPConnection("127.0.0.1", 24001)
        own.connection.connect()
        hashlib.pbkdf2_hmac("sha256", b"password", b"salt", 40000)
    own.connection.request("GET", "/")
    own.connection.getresponse().read()


def main(case):
    case.service("store-1", 24001, store)
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/": 40})
    case.judge(
        "app opens a connection to store for each request",
        right=lambda cause: cause.get("new_connections", {}).get("callee") == "store",
    )


run(main)
