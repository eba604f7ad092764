"""Probes keep nobody from writing their file, and stay out of what is written."""

import shutil
from pathlib import Path

import pytest

from lab.guest import Guest
from tests.guest.test_sight import RELOADING, breakpoints, native
from tests.known.mark import expect

pytestmark = pytest.mark.usefixtures("tracing_works")


@pytest.fixture(autouse=True)
def library(tmp_path):
    shutil.copy(next(Path("/usr/lib").glob("*-linux-gnu/libssl.so.3")), tmp_path)


def test_a_probed_file_can_be_opened_to_write_without_waiting(tmp_path):
    native(tmp_path, RELOADING, "-lssl")
    with Guest("6.12", tmp_path) as guest:
        guest.run("cp libssl.so.3 /run")
        guest.start("LD_LIBRARY_PATH=/run ./native")
        guest.as_collector("record", "--output=/var/lib/stitch-collect/a").await_log("from /run")
        said = guest.run("dd status=none oflag=nonblock conv=notrunc of=/run/libssl.so.3", False)
    expect("temporarily unavailable" not in said, said)


def test_risky_probes_stay_out_of_a_file_that_is_rewritten(tmp_path):
    native(tmp_path, RELOADING, "-lssl")
    deploy = "cat libssl.so.3 > /run/libssl.so.3; touch new; exec ./native"
    with Guest("6.12", tmp_path) as guest:
        guest.run("cp libssl.so.3 /run")
        pid = guest.start(f"LD_LIBRARY_PATH=/run NEXT='{deploy}' ./native")
        service = guest.as_collector(
            "record", "--output=/var/lib/stitch-collect/a", "--risky-probes"
        )
        service.await_log("from /run")
        guest.run(
            f"""kill -STOP {service.show("MainPID")}; kill -HUP {pid}
            until [ -e new ] && grep -q ' r-xp .*/run/libssl' /proc/{pid}/maps; do sleep .1; done"""
        )
        expect(breakpoints(guest, pid, "/run/libssl.so.3") == 0, "the new release has breakpoints")
