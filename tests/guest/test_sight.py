"""With the unit's rights the collector sees what root does, and harms nothing."""

import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest

from lab.guest import MACHINE
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until
from lab.suite.middle import build_go
from tests.collector import tls_servers

SERVERS = f"python3 {tls_servers.__file__}"


@pytest.fixture(autouse=True)
def certificate(tmp_path):
    subprocess.run(tls_servers.MAKE_PEM.split(), check=True, capture_output=True, cwd=tmp_path)


@pytest.fixture
def service(tmp_path, monkeypatch):
    monkeypatch.setenv("GOARCH", MACHINE.go_name)
    return build_go(Path(__file__).parent, tmp_path / "service")


def native(folder, source, *flags):
    command = [*MACHINE.compiler.split(), "-xc", "-", "-o", folder / "native", *flags]
    subprocess.run(command, input=source.encode(), check=True)


def test_idle_and_new_servers_are_read_inside_tls_and_a_copy_of_their_library_is_sound(guest):
    library = guest.run("cp /usr/lib/*-linux-gnu/libssl.so.3 /run; ls /run/libssl*").strip()
    servers = f"LD_LIBRARY_PATH=/run {SERVERS}"
    idle = guest.start(f"{servers} asyncio 8001", port=8001)
    guest.run(f"kill -STOP {idle}")
    with guest.record("--name-routes") as recording:
        recording.service.await_log("reading frames inside TLS from /run")
        new = guest.start(f"{servers} threads 8002", port=8002)
        count = breakpoints(guest, idle, library)
        wait_until(lambda: breakpoints(guest, new, library) == count, "the new server's probes")
        guest.run(f"kill -CONT {idle}; {SERVERS} client 8001 8002")
        guest.run(f"python3 -Sc '{tls_servers.MAPPED_COPY}' < {library} | cmp - {library}")
    for port in 8001, 8002:
        tls_servers.check(recording.ask("requests"), port)


def test_node_is_read_inside_tls(guest):
    server = guest.start(f"node -e {shlex.quote(tls_servers.NODE)} 8001", port=8001)
    with guest.record("--name-routes", f"--pid={server}") as recording:
        recording.service.await_log("reading frames inside TLS")
        guest.run(f"{SERVERS} client 8001")
    tls_servers.check(recording.ask("requests"), 8001)


def test_go_and_the_cpu_are_seen_while_only_the_deputies_have_rights(guest, service):
    native(guest.folder, "void burn(void) { for (;;); } int main(void) { burn(); }")
    guest.start(f"cp {service} /run; /run/service 8001", port=8001)
    with guest.record("--name-routes") as recording:
        recording.service.await_log("following the goroutines of service")
        guest.run(f"{SERVERS} client 8001")
        guest.start("./native")
        dump = "stitch dump --no-events /var/lib/stitch-collect/*.stitch | grep label=; sleep 1"
        wait_until(lambda: 'label="burn' in guest.run(dump), "a sample")
        group = f"/sys/fs/cgroup{recording.service.show('ControlGroup')}/cgroup.threads"
        states = guest.run(f"for task in $(cat {group}); do cat /proc/$task/status || true; done")
    rights = re.findall(r"Name:\t(\S+).*?CapPrm:\t(\w+)", states, re.DOTALL)
    assert len(rights) > 2
    assert {name for name, bits in rights if int(bits, 16)} == {"stitch-deputy", "stitch-keeper"}
    assert "ok       Landlock" in guest.as_collector("doctor").finish()
    tls_servers.check(recording.ask("requests"), 8001)
    assert b"\ntask " in subprocess.check_output([STITCH, "dump", recording.path])


RELOADING = """#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
void* TLS_method(void);
static volatile int told;
static void tell(int signal) { told = 1; }
int main(void) {
  signal(SIGHUP, tell);
  while (TLS_method() && !told) usleep(100000);
  execl("/bin/sh", "sh", "-c", getenv("NEXT"), NULL);
}"""


def breakpoints(guest, pid, file):
    """How many bytes of the file's code differ in the process."""
    span, _, offset = guest.run(f"grep ' r-xp .*{file}$' /proc/{pid}/maps").split()[:3]
    begin, end = (int(address, 16) >> 12 for address in span.split("-"))
    copy = f"dd status=none bs=4096 count={end - begin}"
    guest.run(f"{copy} if=/proc/{pid}/mem skip={begin} of=/run/memory")
    compare = f"{copy} if={file} skip={int(offset, 16) >> 12} | cmp -l - /run/memory | wc -l"
    return int(guest.run(compare))


def test_a_stopped_collectors_probes_stay_out_of_files_that_are_rewritten(guest, service):
    """The next release has the same bytes, so that a stray breakpoint is counted and not hit."""
    native(guest.folder, RELOADING, "-lssl")
    shutil.copy(next(MACHINE.root.glob("usr/lib/*-linux-gnu/libssl.so.3")), guest.folder)
    guest.run("cp service libssl.so.3 /run")
    processes = {}
    for file, command in ("service", "/run/service 8001"), ("libssl.so.3", "./native"):
        rewrite = f"until cat {file} > /run/{file}; do sleep .1; done"
        # The collector is stopped again as soon as it has let the writer go on.
        rewrite += f"; kill -STOP $(cat collector); touch {file}.new"
        settings = f"LD_LIBRARY_PATH=/run NEXT='{rewrite}; exec {command}'"
        processes[file] = guest.start(f"{settings} {command}")
    with guest.record() as recording:
        recording.service.await_log("following the goroutines of service")
        recording.service.await_log("reading frames inside TLS from /run")
        collector = recording.service.show("MainPID")
        (guest.folder / "collector").write_text(collector)
        frozen = f"/sys/fs/cgroup{recording.service.show('ControlGroup')}/cgroup.freeze"
        for halt in f"kill -STOP {collector}", f"echo 1 > {frozen}":
            for file, pid in processes.items():
                assert breakpoints(guest, pid, f"/run/{file}") > 0
                guest.run(
                    f"""rm -f {file}.new; {halt}; kill -HUP {pid}
                    until [ -e {file}.new ]; do sleep .1; done
                    until grep -q ' r-xp .*/run/{file}' /proc/{pid}/maps; do sleep .1; done"""
                )
                assert breakpoints(guest, pid, f"/run/{file}") == 0
                guest.run(f"echo 0 > {frozen}; kill -CONT {collector}")
                wait_until(lambda: breakpoints(guest, pid, f"/run/{file}"), "new probes")


def test_doctor_says_what_the_rights_of_an_older_unit_hide(guest):
    assert "BLIND" not in guest.as_collector("doctor").finish()
    guest.run("sed -i 's/ CAP_SYS_ADMIN//' /units/stitch-collect.service")
    blind = re.findall(
        "BLIND +cannot see (.*): .*CAP_SYS_ADMIN", guest.as_collector("doctor").finish()
    )
    assert blind == [
        "which functions use the CPU",
        "goroutines, or endpoints and statuses inside TLS",
    ]
