"""A cluster under mutual TLS, and what each role's certificate is good for."""

import http.client
import re
import ssl
import subprocess

import pytest

from lab.cluster import STITCH, Cluster, wait_until
from lab.faults.harm import empty
from lab.faults.load import Fleet, differences

TOKEN = "0123456789abcdef"


@pytest.fixture(scope="module")
def certs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("certs")
    subprocess.run([STITCH, "certs", f"--output={folder}", "--http-hosts=127.0.0.1"], check=True)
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


@pytest.fixture
def serve(tmp_path):
    """A lone stitcher whose page has a token and is not on a loopback address."""
    (tmp_path / "token").write_text(TOKEN)
    flags = f"--data={tmp_path}/data", "--listen=127.0.0.1:0", "--http=0.0.0.0:0"
    return [STITCH, "serve", *flags, f"--token-file={tmp_path}/token"]


def test_beyond_loopback_the_token_travels_only_under_tls(serve, certs):
    with subprocess.Popen(
        [*serve, f"--certs={certs}/stitcher"], stderr=subprocess.PIPE, text=True
    ) as stitcher:
        try:
            line = next(line for line in stitcher.stderr if "the page is at" in line)
            address = "127.0.0.1:" + re.search(r"https://0.0.0.0:(\d+)", line)[1]
            context = ssl.create_default_context(cafile=certs / "reader/ca.pem")
            secure = http.client.HTTPSConnection(address, context=context, timeout=60)
            plain = http.client.HTTPConnection(address, timeout=60)

            def ask(connection, token):
                connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
                reply = connection.getresponse()
                return reply.status, reply.read().decode()

            assert ask(secure, TOKEN[::-1])[0] == 401
            assert "stitch_build_info" in ask(secure, TOKEN)[1]
            assert ask(plain, TOKEN) == (400, '{"error":"this port serves https, not http"}\n')
        finally:
            stitcher.kill()


def test_the_page_does_not_start_beyond_loopback_without_a_good_certificate(serve, certs, tmp_path):
    (tmp_path / "cert.pem").symlink_to(certs / "stitcher/cert.pem")
    (tmp_path / "key.pem").symlink_to(certs / "reader/key.pem")
    for flags, message in [
        ([], "would travel in clear"),
        ([f"--http-certs={certs}"], "cannot serve HTTPS"),
        ([f"--http-certs={tmp_path}"], "cannot serve HTTPS"),
    ]:
        result = subprocess.run([*serve, *flags], capture_output=True, text=True, timeout=60)
        assert result.returncode == 2 and message in result.stderr, result.stderr


@pytest.mark.parametrize(
    "rewrite",
    [
        ["pkey", "-aes128", "-passout", "pass:secret"],
        ["genpkey", "-algorithm", "ed25519"],
    ],
    ids=["encrypted", "of another algorithm"],
)
def test_a_stitcher_does_not_start_with_a_key_that_it_cannot_use(certs, tmp_path, rewrite):
    for name in "ca.pem", "cert.pem":
        (tmp_path / name).symlink_to(certs / "stitcher" / name)
    key = (certs / "stitcher/key.pem").read_bytes()
    subprocess.run(["openssl", *rewrite, "-out", tmp_path / "key.pem"], input=key, check=True)
    ports = "--listen=127.0.0.1:0", "--http=127.0.0.1:0"
    command = [STITCH, "serve", f"--data={tmp_path}/data", f"--certs={tmp_path}", *ports]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "key.pem must hold the certificate's key" in result.stderr
