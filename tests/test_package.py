"""The package, the tarball and the image each run the main job outside the checkout."""

import filecmp
import json
import re
import subprocess

import pytest

from lab.rig.programs import ROOT, STITCH, STITCH_LAB
from lab.rig.programs import output as run
from tests.containers import SHOP_TIERS, Node, find_the_slow_container


def test_the_packaged_program_stitches_recordings(packages, tmp_path):
    run("dpkg-deb", "--extract", *packages.glob("*.deb"), tmp_path / "deb")
    run("tar", "-C", tmp_path, "-xzf", *packages.glob("*.tar.gz"))
    program = tmp_path / "deb/usr/bin/stitch"
    (unpacked,) = tmp_path.glob("stitch-*/usr/bin/stitch")
    assert filecmp.cmp(program, unpacked)
    assert set(re.findall(r"(\S+)\.so\S* =>", run("ldd", program))) <= {"libc", "libm"}

    run(STITCH_LAB, "fleet", "--hosts=6", "--seconds=1", "--seed=1", "--output", tmp_path / "fleet")
    settings = ["--config", tmp_path / "deb/etc/stitch/stitch.toml"]
    audit = json.loads(run(program, "audit", "--json", "--input", "fleet", *settings, cwd=tmp_path))
    assert audit["balanced"] and audit["in_graphs"] > 0

    for unit in (tmp_path / "deb/usr/lib/systemd/system").iterdir():
        (command,) = re.findall(r"^ExecStart=/usr/bin/stitch (.*)", unit.read_text(), re.MULTILINE)
        name, flag, _ = command.split()
        assert flag in run(program, name, "--help")


def test_the_program_needs_no_later_c_library_than_that_of_rhel_9():
    assert max(map(int, re.findall(r"GLIBC_2\.(\d+)", run("objdump", "-p", STITCH)))) <= 34


def test_the_program_answers_and_reports_errors_on_that_c_library(conda_tools, tmp_path):
    (libraries,) = conda_tools.glob("x86_64-*/sysroot/lib64")
    assert "version 2.34" in run(libraries / "ld-linux-x86-64.so.2", "--version")
    program = [libraries / "ld-linux-x86-64.so.2", "--library-path", libraries, STITCH]
    run(STITCH_LAB, "fleet", "--hosts=3", "--seconds=1", "--seed=1", "--output", tmp_path)
    assert json.loads(run(*program, "audit", "--json", "--input", tmp_path))["in_graphs"] > 0
    # An exception crosses our own stand-in for a function of the newer library.
    wrong = [*program, "why", f"--input={tmp_path}", "--range=soon"]
    assert "is not a time" in subprocess.run(wrong, capture_output=True, text=True).stderr


def test_the_image_traces_other_containers(image, tmp_path):
    with Node(tmp_path) as node:
        for folder in "data", "spool":
            (tmp_path / folder).mkdir(mode=0o700)
        run("chown", "65532", tmp_path / "data")
        serve = ["serve", "--data=/data", "--listen=0.0.0.0:7400", "--advertise=stitcher:7400"]
        node.start("stitcher", image, [*serve, "--insecure"], {"/data": tmp_path / "data"})
        collect = ["collect", "--cluster=stitcher:7400", "--insecure", "--spool=/spool"]
        rights = {"user": 0, "capabilities": ["BPF", "PERFMON"], "host_pids": True}
        node.start("agent", image, collect + SHOP_TIERS, {"/spool": tmp_path / "spool"}, **rights)

        def ask(*question):
            return node.ask("stitcher", *question, "--cluster=127.0.0.1:7400")

        cause = find_the_slow_container(node, image, ask)["causes"][0]
        assert (cause["tier"], cause["kind"]) == ("store", "sleep")


@pytest.mark.parametrize(
    "serve, collect, steps",
    [
        ("failed", "inactive", ["restart serve"]),
        ("inactive", "inactive", ["try-restart serve"]),
        ("active", "active", ["stop collect", "try-restart serve", "start collect"]),
    ],
)
def test_an_upgrade_restarts_what_ran_or_was_stopped_by_it(tmp_path, serve, collect, steps):
    systemctl = f"""case "$*" in
        daemon-reload) ;;
        "is-active stitch-collect.service") echo {collect}; [ {collect} = active ] ;;
        "-q is-failed stitch-serve.service") [ {serve} = failed ] ;;
        *) echo "$*" >&2 ;;
    esac"""
    for name, body in ("systemctl", systemctl), ("systemd-sysusers", "true"):
        (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
        (tmp_path / name).chmod(0o755)
    script = f"""mount -t tmpfs none /run && mkdir -p /run/systemd/system &&
        PATH={tmp_path} {ROOT}/packaging/debian/postinst configure 0.2.0 2>&1"""
    said = run("unshare", "--mount", "--map-root-user", "sh", "-c", script)
    assert re.sub(r"stitch-|\.service", "", said).splitlines() == steps
