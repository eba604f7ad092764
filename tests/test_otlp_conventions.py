"""Spans of real servers have OpenTelemetry's standard attributes."""

import tarfile

import pytest

from lab.corpus.case import CORPUS
from tests.conventions import exported, faults


@pytest.mark.parametrize(
    "case, key, value",
    [
        ("scenarios/tls_kept_alive", "url.scheme", "https"),
        ("scenarios/node_to_node_http2", "network.protocol.version", "2"),
        ("graphs/grpc_client_exits", "rpc.system.name", "grpc"),
        ("graphs/mysql_clients", "db.system.name", "mysql"),
        ("graphs/statements", "db.system.name", "postgresql"),
        ("graphs/redis_counts", "db.system.name", "redis"),
        ("graphs/mongo_monitors", "db.system.name", "mongodb"),
        ("graphs/kafka_writes_overlap", "messaging.system.name", "kafka"),
    ],
)
def test_spans_follow_the_conventions(tools, tmp_path, case, key, value):
    with tarfile.open(CORPUS / f"{case}.tar.xz") as archive:
        archive.extractall(tmp_path)
    inputs = [f"--input={path}" for path in tmp_path.rglob("*.stitch")]
    assert value in {span["attributes"].get(key) for span in exported(*inputs, "--origin=all")}


def test_the_check_of_conventions_finds_faults(tools):
    attributes = {"http.request.method": "get", "http.path": "/", "server.port": "80"}
    assert sorted(faults({"kind": 2, "attributes": attributes, "status": {}})) == [
        "error.type goes with the status",
        "http.path is not in the registry",
        "http.request.method has no value get",
        "http.request.method needs url.path",
        "http.request.method needs url.scheme",
        "server.port has the wrong type",
    ]
