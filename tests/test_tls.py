"""A cluster under mutual TLS, and what each role's certificate is good for."""

import http.client
import ssl
import subprocess

import pytest

from lab.cluster import STITCH, Cluster, wait_until
from lab.faults.harm import empty
from lab.faults.load import Fleet, differences


@pytest.fixture(scope="module")
def certs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("certs")
    subprocess.run([STITCH, "certs", f"--output={folder}"], check=True)
    return folder


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, certs):
    with Cluster(tmp_path_factory.mktemp("cluster"), 2, [f"--tls={certs}"]) as cluster:
        yield cluster


def etcd_serves(member, certs, role):
    context = ssl.create_default_context(cafile=certs / "etcd/ca.pem")
    if role:
        context.load_cert_chain(certs / role / "cert.pem", certs / role / "key.pem")
    connection = http.client.HTTPSConnection(member.listen, context=context, timeout=30)
    try:
        connection.request("GET", "/health")
        return connection.getresponse().status == 200
    except OSError:
        return False
    finally:
        connection.close()


def test_a_collector_sends_and_a_reader_reads(cluster, certs, tmp_path):
    Fleet(hosts=3, seconds=2, seed=1, rate=30_000, start=1767225600).record(tmp_path)
    cluster.client_flags = [f"--certs={certs}/collector"]
    cluster.run("replay", "--speed=max", str(tmp_path))
    for command in "audit", "status":
        with pytest.raises(RuntimeError, match="collector's certificate may not"):
            cluster.run(command)
    cluster.client_flags = [f"--certs={certs}/reader"]
    cluster.settle()
    assert differences(cluster, tmp_path) == []


def test_only_stitchers_reach_etcd_and_a_wiped_member_rejoins(cluster, certs):
    member = cluster.etcd[0]
    member.kill()
    empty(member.data)
    member.start()
    wait_until(lambda: etcd_serves(member, certs, "stitcher/etcd"), "the member to rejoin")
    for role in "collector", "reader", None:
        assert not etcd_serves(member, certs, role)
