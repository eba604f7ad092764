"""The rights that a collector gives up, and what is said of one that lacks a right."""

import os
import re
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from tracing import family_of

from lab.grade.product import Source
from lab.rig.cluster import Cluster
from lab.rig.hosts import await_tracing, collect_command
from lab.rig.network import free_port, listening
from lab.rig.processes import running
from lab.rig.programs import STITCH, output
from lab.rig.waiting import wait_until
from tests.collector import tls_servers

MOST = "cap_bpf cap_perfmon cap_checkpoint_restore cap_dac_read_search cap_sys_admin cap_lease"
ALL = f"{MOST} cap_sys_ptrace"


@pytest.mark.parametrize(
    "state, user, ambient, bounding, blind",
    [
        ("loaded", "stitch-collect", ALL, ALL, False),
        ("loaded", "stitch-collect", MOST, ALL, True),
        ("loaded", "", "", MOST, True),
        ("not-found", "", "", "", False),
    ],
    ids=["packaged", "edited", "root", "absent"],
)
def test_doctor_checks_with_the_services_rights(tmp_path, state, user, ambient, bounding, blind):
    shown = f"LoadState={state}\nUser={user}\n"
    shown += f"AmbientCapabilities={ambient}\nCapabilityBoundingSet={bounding}"
    (tmp_path / "systemctl").write_text(f"#!/bin/sh\necho '{shown}'")
    (tmp_path / "systemctl").chmod(0o755)
    said = output(STITCH, "doctor", env=os.environ | {"PATH": str(tmp_path)})
    assert said.count("stitch-collect.service is not given it") == blind
    assert ("cannot see functions, goroutines or TLS in other users'" in said) == blind


def test_the_right_is_the_remedy_for_the_tls_that_it_hides(tmp_path, page):
    output(*tls_servers.MAKE_PEM.split(), cwd=tmp_path, stderr=subprocess.DEVNULL)
    script, port = (sys.executable, tls_servers.__file__), free_port()
    with (
        Cluster(tmp_path / "cluster", nodes=1) as cluster,
        running([*script, "threads", port], cwd=tmp_path) as server,
    ):
        wait_until(lambda: listening(port), "the server")
        collect = collect_command(cluster.address, tmp_path / "spool", "web", f"--pid={server.pid}")

        def noticed():
            output(*script, "client", port)
            return any("tls" in host["blind"] for host in cluster.json("status")["hosts"])

        with running(["setpriv", "--bounding-set=-sys_ptrace", *collect]):
            wait_until(noticed, "TLS that is not read")
            said = cluster.run("status")
            assert "CAP_SYS_PTRACE" in said and "proxy" not in said
            page.open(f"http://{cluster.nodes[0].http}/#view=fleet")
            page.see("tbody tr", "^web.*other users")


def assert_only_deputies_have_rights(pid):
    wanted = "CapInh", "CapPrm", "CapEff", "CapAmb", "NoNewPrivs", "Seccomp"
    threads = list(Path(f"/proc/{pid}/task").iterdir())
    assert len(threads) > 3
    for thread in threads:
        status = dict(re.findall(r"(\w+):\t(.*)", (thread / "status").read_text()))
        assert [int(status[name], 16) for name in wanted] == [0, 0, 0, 0, 1, 2]
    # The kernel side's records hold messages, and only the collector has them.
    for deputy in family_of(pid)[1:]:
        assert "bpf-map" not in subprocess.getoutput(f"cat /proc/{deputy}/maps")


@pytest.mark.parametrize("command", ["collect", "record"])
def test_a_collector_with_no_rights_reads_another_users_tls(tmp_path, command):
    output(*tls_servers.MAKE_PEM.split(), cwd=tmp_path, stderr=subprocess.DEVNULL)
    port, log = free_port(), tmp_path / "log"
    serve = f"""import os, runpy
shop = runpy.run_path("{tls_servers.__file__}")
context = shop["server_context"]()
shop["serve_by_threads"].__globals__["server_context"] = lambda: context
os.setuid(65534)
shop["serve_by_threads"]({port})"""
    with (
        Cluster(tmp_path / "cluster", nodes=1) as cluster,
        running([sys.executable, "-c", serve], cwd=tmp_path) as server,
        log.open("w") as errors,
    ):
        wait_until(lambda: listening(port), "the server")
        scope, recording = f"--pid={server.pid}", tmp_path / "a.stitch"
        words = {
            "collect": collect_command(cluster.address, tmp_path / "spool", "web", scope),
            "record": [STITCH, "record", "--output", recording, scope],
        }
        with running(words[command], stderr=errors) as collector:
            wait_until(lambda: "reading frames inside TLS" in log.read_text(), "probes")
            tls_servers.call(port)
            assert_only_deputies_have_rights(collector.pid)
            collector.terminate()
            assert collector.wait() == 0
        if command == "collect":
            cluster.settle()
        source = cluster if command == "collect" else Source("--input", str(recording))
        tls_servers.check(source.lines("requests"), port)


def test_a_collector_whose_deputy_is_killed_says_so_and_ends(record):
    recorder = record()
    os.kill(family_of(recorder.process.pid)[1], signal.SIGKILL)
    recorder.finish(check=False)
    assert recorder.process.returncode == 1 and "has been killed" in recorder.log


@pytest.mark.parametrize("spool_is_made", [False, True])
def test_root_collects_with_a_users_certificates_and_spool(tmp_path, spool_is_made):
    home, log = tmp_path / "home", tmp_path / "log"
    output(STITCH, "certs", "--output", home / "certs")
    if spool_is_made:
        (home / "spool").mkdir()
    output("chown", "-R", "1234:1234", home)
    home.chmod(0o750)
    certs = home / "certs/collector"
    with (
        Cluster(tmp_path / "cluster", nodes=1, flags=[f"--tls={home / 'certs'}"]) as cluster,
        running(["sh", "-c", "while sleep 0.1; do :; done"]) as app,
        log.open("w") as errors,
    ):
        cluster.client_flags = [f"--certs={home / 'certs/reader'}"]
        flags = f"--certs={certs}", f"--pid={app.pid}"
        words = collect_command(cluster.address, home / "spool", "web", *flags)
        with running(words, stderr=errors) as collector:
            await_tracing(log)
            assert_only_deputies_have_rights(collector.pid)
            wait_until((home / "spool/secret").exists, "the cluster's secret")
            with (certs / "ca.pem").open("a") as file:
                file.write("\n")
            wait_until(lambda: "using the new certificates" in log.read_text(), "a reload")
            collector.terminate()
            assert collector.wait() == 0
        assert cluster.settle()["acknowledged"] > 0


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
def test_a_collector_closes_its_stream_whatever_befalls_its_deputies(tmp_path, fate):
    log = tmp_path / "log"
    # New programs give the deputies work.
    command = f"while sleep 0.1; do {sys.executable} -c 'import ssl, time; time.sleep(0.3)'; done"
    with (
        Cluster(tmp_path / "cluster", nodes=1) as cluster,
        running(["sh", "-c", command]) as app,
        log.open("w") as errors,
    ):
        words = collect_command(cluster.address, tmp_path / "spool", "web", f"--pid={app.pid}")
        with running(words, stderr=errors) as collector, ExitStack() as ends:
            await_tracing(log)
            wait_until((tmp_path / "spool/secret").exists, "the cluster's secret")
            for deputy in family_of(collector.pid)[1:]:
                with suppress(ProcessLookupError):
                    handle = os.pidfd_open(deputy)
                    ends.callback(end, handle)
                    signal.pidfd_send_signal(handle, fate)
            if fate == signal.SIGSTOP:
                for _ in range(20):
                    sent = cluster.json("audit")["acknowledged"]
                    wait_until(lambda n=sent: cluster.json("audit")["acknowledged"] > n, "events")
                collector.terminate()
            assert collector.wait(120) == (0 if fate == signal.SIGSTOP else 1)
        assert not cluster.settle()["lost"].get("unclean_end")


def end(handle):
    with suppress(ProcessLookupError):
        signal.pidfd_send_signal(handle, signal.SIGKILL)
    os.close(handle)
