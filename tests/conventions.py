"""Checks spans against OpenTelemetry's semantic conventions, version 1.45."""

import functools
import json
import subprocess

from tests.replays import stitch
from tests.test_answers import CLIENT, SERVER, TOOLS, decode_spans, receiver

# By the attribute that tells a span's sort: what else it must have, as a server's and a client's.
REQUIRED = {
    "http.request.method": {
        SERVER: {"url.path", "url.scheme"},
        CLIENT: {"server.address", "server.port", "url.full"},
    },
    "rpc.system.name": {
        SERVER: {"rpc.status_code"},
        CLIENT: {"rpc.method", "rpc.status_code", "server.address"},
    },
    "messaging.system.name": dict.fromkeys(range(6), {"messaging.operation.name"}),
}
ENUMS = ["http.request.method", "db.system.name", "rpc.system.name", "messaging.operation.type"]
NUMBERS = ("port", "pid", "thread.id", "http.response.status_code")


@functools.cache
def published():
    """The constants of OpenTelemetry's own package."""
    script = """const all = require("@opentelemetry/semantic-conventions-now/incubating");
                console.log(JSON.stringify(all));"""
    return json.loads(subprocess.check_output(["node", "-e", script], cwd=TOOLS))


def faults(span):
    attributes = span["attributes"]
    names = {value for name, value in published().items() if name.startswith("ATTR_")}
    for key, value in attributes.items():
        if key.startswith("stitch."):
            continue
        if key not in names:
            yield f"{key} is not in the registry"
        if isinstance(value, int) != key.endswith(NUMBERS):
            yield f"{key} has the wrong type"
        prefix = key.upper().replace(".", "_") + "_VALUE_"
        if key in ENUMS and value not in (
            v for n, v in published().items() if n.startswith(prefix)
        ):
            yield f"{key} has no value {value}"
        for lacking in REQUIRED.get(key, {}).get(span["kind"], set()) - attributes.keys():
            yield f"{key} needs {lacking}"
    if ("error.type" in attributes) != ("status" in span):
        yield "error.type goes with the status"
    least_error = 400 if span["kind"] == CLIENT else 500
    if attributes.get("http.response.status_code", 0) >= least_error and "status" not in span:
        yield "that status is an error"


def exported(*arguments):
    """The spans of `stitch otlp`, with their attributes as a dict. They must have no fault."""
    with receiver() as (url, taken):
        stitch("otlp", *arguments, "--endpoint", url)
    spans = list(decode_spans(b"".join(body for *_, body in taken)))
    for span in spans:
        values = ((a["key"], *a["value"].popitem()) for a in span["attributes"])
        span["attributes"] = {k: int(v) if sort == "intValue" else v for k, sort, v in values}
        assert not list(faults(span)), span
    return spans
