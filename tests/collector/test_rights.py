"""What `doctor`, `status` and the page say of a collector that lacks a right."""

import os
import subprocess
import sys

import pytest

from lab.rig.cluster import Cluster
from lab.rig.hosts import collect_command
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
