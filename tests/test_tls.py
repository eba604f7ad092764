"""A cluster under mutual TLS, and what each role's certificate is good for."""

import http.client
import json
import os
import re
import shutil
import ssl
import subprocess
import time

import pytest

from lab.faults.harm import empty
from lab.rig.api import get
from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet, differences
from lab.rig.processes import running
from lab.rig.programs import STITCH, STITCH_LAB, run
from lab.rig.waiting import wait_until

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


def etcd_serves(member, certs, role, trusted=None):
    context = ssl.create_default_context(cafile=(trusted or certs) / "etcd/ca.pem")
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


def test_a_collectors_certificate_changes_no_final_result(certs, tmp_path):
    for seed in 1, 2:
        fleet = Fleet(hosts=3, seconds=2, seed=seed, rate=3000, start=1767225600)
        fleet.record(tmp_path / str(seed))
    with Cluster(tmp_path / "cluster", 1, [f"--tls={certs}"]) as cluster:

        def results():
            cluster.client_flags = [f"--certs={certs}/reader"]
            cluster.settle()
            digests = [window["digest"] for window in cluster.lines("windows")]
            requests = cluster.lines("requests", "--origin=all")
            cluster.client_flags = [f"--certs={certs}/collector"]
            return digests, requests

        cluster.client_flags = [f"--certs={certs}/collector"]
        cluster.run("replay", "--speed=max", str(tmp_path / "1"))
        final = results()
        with pytest.raises(RuntimeError, match="final"):
            cluster.run("replay", "--speed=max", str(tmp_path / "2"))
        host = final[1][0]["hops"][0]["host"]
        for order in ("retire", host), ("revoke", host), ("drain", cluster.nodes[0].listen):
            with pytest.raises(RuntimeError, match="may not"):
                cluster.run(*order)
        assert results() == final


def test_one_readers_certificate_is_revoked_and_the_others_go_on(tmp_path):
    certs = tmp_path / "certs"
    subprocess.run([STITCH, "certs", f"--output={certs}"], check=True)
    serials = {}
    for name in "ada", "exporter":
        done = run(STITCH, "certs", f"--output={certs}", f"--reader={name}")
        serials[name] = re.search(r"serial number is (\w+)", done.stderr)[1]
    for bad in "ada", "../up", "":
        assert run(STITCH, "certs", f"--output={certs}", "--reader", bad).returncode != 0

    with Cluster(tmp_path / "cluster", 1, [f"--tls={certs}"]) as cluster:
        (node,) = cluster.nodes

        def ask(folder, *command):
            return [STITCH, *command, f"--cluster={node.listen}", f"--certs={certs / folder}"]

        def revoke(text, logged):
            before = node.log.read_text().count(logged)
            (certs / "stitcher/revoked.txt").write_text(text)
            wait_until(lambda: node.log.read_text().count(logged) > before, "the new list")

        assert "may not" in run(*ask("reader-ada", "retire", "web")).stderr
        with (
            (tmp_path / "watch").open("w") as watched,
            running(ask("reader-ada", "why", "--watch"), stdout=watched, stderr=watched),
        ):
            named = f'reader "ada" {serials["ada"]} at 127.0.0.1 asks'
            wait_until(lambda: named in node.log.read_text(), "the reader's name")
            revoke(f"# Lost\n{serials['ada'].lower()}  # ada\n", "using the new certificates")
            wait_until(lambda: "revoked" in (tmp_path / "watch").read_text(), "a refusal", 40)
        revoke("ada's\n", "no serial number")
        assert "revoked" in run(*ask("reader-ada", "status")).stderr
        for folder in "reader", "reader-exporter":
            assert run(*ask(folder, "status")).returncode == 0


def test_a_replacement_lets_no_revoked_reader_back_in(tmp_path):
    certs = tmp_path / "certs"
    subprocess.run([STITCH, "certs", f"--output={certs}"], check=True)
    serials = {}
    for name in "ada", "bob", "eve":
        done = run(STITCH, "certs", f"--output={certs}", f"--reader={name}")
        serials[name] = re.search(r"serial number is (\w+)", done.stderr)[1]
    (certs / "stitcher/revoked.txt").write_text(serials["ada"])
    replace = [STITCH, "certs", f"--output={tmp_path}/next", f"--replaces={certs}"]
    subprocess.run(replace, check=True)
    (certs / "stitcher/revoked.txt").write_text(serials["bob"])
    shutil.copytree(tmp_path / "next/step-1", certs, dirs_exist_ok=True)

    with Cluster(tmp_path / "cluster", 1, [f"--tls={certs}"]) as cluster:
        ask = STITCH, "status", f"--cluster={cluster.address}"
        refusals = {name: run(*ask, f"--certs={certs}/reader-{name}").stderr for name in serials}
        assert [name for name, text in refusals.items() if "revoked" in text] == ["ada", "bob"]
        assert refusals["eve"] == ""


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

            def ask(connection, token, scheme="Bearer"):
                connection.request(
                    "GET", "/metrics", headers={"Authorization": f"{scheme} {token}"}
                )
                reply = connection.getresponse()
                return reply.status, reply.read().decode()

            assert ask(secure, TOKEN[::-1])[0] == 401
            assert 'expiry_timestamp_seconds{use="http"}' in ask(secure, TOKEN)[1]
            assert ask(secure, TOKEN, "bearer")[0] == 200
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


def test_certificates_are_replaced_under_load_and_the_old_keys_are_shut_out(tmp_path):
    live, old, steps = tmp_path / "live", tmp_path / "old", tmp_path / "next"
    subprocess.run([STITCH, "certs", f"--output={old}", "--days=9", "--http-hosts=a.b"], check=True)
    subprocess.run([STITCH, "certs", f"--output={steps}", f"--replaces={old}"], check=True)
    shutil.copytree(old, live)
    made = ssl._ssl._test_decode_cert(str(steps / "step-3/stitcher/cert.pem"))
    assert ("DNS", "a.b") in made["subjectAltName"]
    first, last = (ssl.cert_time_to_seconds(made[end]) for end in ("notBefore", "notAfter"))
    assert last - first < 825 * 86400, "Safari takes no more"

    with Cluster(tmp_path / "cluster", 2, [f"--tls={live}"]) as cluster:
        cluster.client_flags = [f"--certs={live}/reader"]

        def days_left():
            metrics = get(cluster.nodes[0].http, "/metrics").body
            found = re.findall(r'expiry_timestamp_seconds{use="(\w+)"} (\S+)', metrics)
            return {use: round((float(at) - time.time()) / 86400) for use, at in found}

        def reloads(node):
            return node.log.read_text().count("using the new certificates")

        assert days_left() == {"cluster": 9, "callers": 9, "etcd": 9}
        # This reader keeps its old key, and one connection, but learns to trust the new stitchers.
        leaked = [f"--cluster={cluster.nodes[0].listen}", f"--certs={steps}/step-1/reader"]
        sends = [f"--cluster={cluster.address}", f"--certs={live}/collector"]
        load = "--hosts=3", "--seconds=600", "--rate=5000"
        with (
            (tmp_path / "watch").open("w") as watched,
            running([STITCH, "why", "--watch", *leaked], stdout=watched, stderr=watched),
            running([STITCH_LAB, "fleet", *load, *sends]),
        ):
            # A program that starts just as a file is being rewritten finds it empty, and ends.
            wait_until(lambda: cluster.json("status")["acknowledged"], "the load")
            wait_until(lambda: "baseline" in (tmp_path / "watch").read_text(), "the reader")
            for step in "step-1", "step-2", "step-3":
                before = {node: reloads(node) for node in cluster.nodes}
                shutil.copytree(steps / step, live, dirs_exist_ok=True)
                wait_until(lambda: all(reloads(n) >= before[n] + 2 for n in before), "a reload")
                for member in cluster.etcd if step != "step-2" else []:
                    member.kill()
                    member.start()
                    wait_until(lambda: etcd_serves(member, live, "stitcher/etcd"), "etcd")
                copied = time.time_ns()
                wait_until(
                    lambda: (cluster.json("status")["final_before_ns"] or 0) > copied,
                    "later windows to become final",
                )
            wait_until(lambda: "alert" in (tmp_path / "watch").read_text(), "a refusal", 40)
            renewed = {"cluster": 820, "callers": 820, "etcd": 820}
            wait_until(lambda: days_left() == renewed, "the metrics to follow", 10)
            assert not etcd_serves(cluster.etcd[0], steps / "step-1", "stitcher/etcd", live)
            audit = cluster.json("audit")
            assert audit["balanced"] and not any(audit["lost"].values())
            assert all(node.alive() for node in cluster.nodes)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
@pytest.mark.parametrize("named", [False, True])
def test_without_certificates_only_named_users_may_read_and_none_may_change(tmp_path, named):
    flags = ["--", "--local-readers=prometheus,nobody"] if named else []
    with Cluster(tmp_path, 1, flags) as cluster, open(STITCH, "rb") as program:
        node = cluster.nodes[0]

        def as_nobody(*line):
            options = {"user": 65534, "pass_fds": [program.fileno()], "cwd": "/", "env": {}}
            return subprocess.run(line, capture_output=True, text=True, timeout=60, **options)

        def stitch(*command):
            # By its descriptor, since that user may be unable to reach the build's folder.
            path = f"/proc/self/fd/{program.fileno()}"
            return as_nobody(path, *command, f"--cluster={cluster.address}")

        def status_of(path, *more):
            url = f"http://{node.http}{path}"
            return as_nobody("/usr/bin/curl", "-so/dev/null", "-w%{http_code}", url, *more).stdout

        asked = stitch("status")
        assert asked.returncode == (0 if named else 1)
        assert named or "--local-readers" in asked.stderr
        for path in "/api/v1/status", "/metrics":
            assert status_of(path) == ("200" if named else "403")
        assert status_of("/healthz") == "200"
        for change in ("drain", node.listen), ("retire", "any"):
            result = stitch(*change)
            assert result.returncode == 1
            assert re.search("only root and the stitcher's own|may not read", result.stderr)
        assert status_of("/api/v1/retire", "--json", '{"hosts":["any"]}') == "403"
        with pytest.raises(RuntimeError, match="has an open stream"):
            cluster.run("retire", "any")
        log = node.log.read_text()
        assert 'user 0 (root) runs retire ["any"]' in log
        for question in "status", "/metrics":
            assert (f'user 65534 (nobody) asks "{question}"' in log) == named


def test_only_an_operator_retires_hosts_through_the_api(tmp_path):
    (tmp_path / "reader").write_text(TOKEN)
    (tmp_path / "operator").write_text(TOKEN[::-1])
    tokens = f"--token-file={tmp_path}/reader", f"--operator-token-file={tmp_path}/operator"
    with Cluster(tmp_path / "cluster", 1, ["--", *tokens]) as cluster:

        def post(token, body, kind="application/json"):
            link = http.client.HTTPConnection(cluster.nodes[0].http, timeout=60)
            headers = {"Authorization": f"Bearer {token}", "Content-Type": kind}
            link.request("POST", "/api/v1/retire", json.dumps(body), headers)
            with link.getresponse() as reply:
                return reply.status, json.load(reply)

        def awaited():
            return [host for host in cluster.json("status")["hosts"] if host["state"] == "open"]

        load = "--hosts=3", "--seconds=600", "--rate=100", f"--cluster={cluster.address}"
        with running([STITCH_LAB, "fleet", *load]) as fleet:
            wait_until(lambda: len(awaited()) == 3, "the hosts")
            fleet.kill()
        first, second, third = awaited()
        both = [first["host"], second["id"]]
        assert post(TOKEN, {"hosts": both})[0] == 403
        assert post(TOKEN[::-1], {"hosts": both}, "text/plain")[0] == 400
        for wrong in [], {"hosts": []}, {"hosts": [1]}, {"hosts": "web"}:
            assert post(TOKEN[::-1], wrong)[0] == 400
        assert post(TOKEN[::-1], {"hosts": both}) == (200, {"retiring": both, "error": None})
        wait_until(lambda: [host["id"] for host in awaited()] == [third["id"]], "two to end")
        status, reply = post(TOKEN[::-1], {"hosts": ["unknown", third["id"]]})
        assert (status, reply["retiring"]) == (409, [third["id"]]) and "unknown" in reply["error"]
        assert "the operator's token at 127.0.0.1 posts" in cluster.nodes[0].log.read_text()
