"""What a collector must not do to the programs that it traces, or they to it."""

import lzma
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from glob import glob
from pathlib import Path

import pytest
from test_goroutines import breakpoints, next_line
from test_stacks import native
from tracing import family_of

from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until
from lab.suite.middle import build_go

PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}

UPGRADING = """package main

import (
    "bufio"
    "fmt"
    "os"
    "runtime"
    "syscall"
    "time"
)

func init() { runtime.LockOSThread() }

func main() {
    go func() {
        for range time.Tick(10 * time.Millisecond) {
        }
    }()
    fmt.Println("up")
    for input := bufio.NewScanner(os.Stdin); input.Scan(); {
        syscall.Exec("/bin/sh", []string{"sh", "-c", input.Text()}, os.Environ())
    }
}
"""


@pytest.fixture(scope="module")
def releases(tmp_path_factory):
    """Two releases of a service that replaces itself with the command on each line of input."""
    folder = tmp_path_factory.mktemp("releases")
    (folder / "main.go").write_text(UPGRADING)
    first = build_go(folder, folder / "first")
    (folder / "more.go").write_text('package main\nimport _ "net/http/pprof"')
    return first, build_go(folder, folder / "second")


def upgrade(process, release, service):
    # Whoever reads its entries in /proc, as `ps` does, keeps the old program busy for a moment.
    command = (
        f"for try in $(seq 20); do cat {release} > {service} && exec {service}; sleep .1; done"
    )
    print(command, file=process.stdin, flush=True)
    assert process.stdout.readline() == "up\n"


def test_a_frozen_collectors_probes_stay_out_of_the_next_release(record, releases, tmp_path):
    service = shutil.copy(releases[0], tmp_path / "service")
    with subprocess.Popen([service], **PIPES) as process:
        assert process.stdout.readline() == "up\n"
        with record("--pid", process.pid) as recorder:
            assert "following" in next_line(recorder) and breakpoints(process) > 0
            recorder.await_text("task ")
            recorder.freeze()
            upgrade(process, releases[1], service)
            assert breakpoints(process) == 0
            recorder.process.send_signal(signal.SIGCONT)
            assert "following" in next_line(recorder) and breakpoints(process) > 0


def test_a_file_gets_no_probes_while_another_collector_has_some_from_its_last_release(
    record, releases, tmp_path
):
    service = shutil.copy(releases[0], tmp_path / "service")
    with subprocess.Popen([service], **PIPES) as process:
        assert process.stdout.readline() == "up\n"
        frozen = record("--pid", process.pid)
        assert "following" in next_line(frozen)
        frozen.freeze()
        upgrade(process, releases[1], service)
        with record("--pid", process.pid) as other:
            other.await_text("service")
            time.sleep(0.5)
            assert breakpoints(process) == 0
            frozen.process.kill()
            assert "following" in next_line(other)


TLS_USER = "import ssl, time\nwhile True: time.sleep(0.01)"


FORKING = """import os, ssl, time
os.read(0, 1)
for _ in range(100):
    time.sleep(0.01)
    if os.fork() == 0:
        time.sleep(0.6)
        os._exit(0)
for _ in range(100):
    os.wait()
"""


def links_of(process):
    """Those that hold its probes, by id."""
    ids = set()
    for info in (one for pid in family_of(process.pid) for one in glob(f"/proc/{pid}/fdinfo/*")):
        try:
            text = Path(info).read_text()
        except OSError:
            continue
        if "uprobe" in text:
            ids.update(line for line in text.splitlines() if "link_id" in line)
    return ids


def test_few_processes_of_a_forking_tls_server_get_probes(record):
    with subprocess.Popen([sys.executable, "-c", FORKING], **PIPES) as server:
        with record("--pid", server.pid) as recorder:
            before, seen = links_of(recorder.process), set()
            print(file=server.stdin, flush=True)
            while server.poll() is None:
                seen |= links_of(recorder.process)
                time.sleep(0.02)
    assert len(seen - before) < 25


def test_probes_stay_when_the_list_of_known_processes_is_emptied(record, tmp_path):
    source = """#include <sys/wait.h>
        #include <unistd.h>
        int main(void) { for (int i = 17000; i--; wait(0)) if (vfork() == 0) _exit(0); }"""
    forks = native(tmp_path, source=source)
    script = f"{sys.executable} -c '{TLS_USER}' & read go; {forks}; echo; read end; kill $!"
    with subprocess.Popen(["sh", "-c", script], **PIPES) as shell:
        recorder = record("--pid", shell.pid)
        assert "reading frames inside TLS" in next_line(recorder)
        before = links_of(recorder.process)
        print(file=shell.stdin, flush=True)
        shell.stdout.readline()
        time.sleep(1.3)  # Each thread is defined anew once a second.
        assert before and before <= links_of(recorder.process)


# It is slow to start, and then moves the library's code to memory of its own, as Node.js does for
# large pages. To remove a probe the kernel looks only at mappings of the file.
MOVING = """#define _GNU_SOURCE
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
void SSL_free(void*);
int main(void) {
  char line, *code = (char*)((long)SSL_free & -4096);
  read(0, &line, 1);
  void* copy = memcpy(mmap(0, 8192, 7, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), code, 8192);
  if (mremap(copy, 8192, 8192, MREMAP_MAYMOVE | MREMAP_FIXED, code) != code) return 1;
  SSL_free(0);
}"""


def test_a_program_that_moves_its_code_as_it_starts_has_no_probes_yet(record, tmp_path):
    program = native(tmp_path, "-fPIC", "-Wl,--no-as-needed", "-lssl", source=MOVING)
    script = f"read go; {sys.executable} -c '{TLS_USER}' & {program}; echo $?; kill $!"
    with subprocess.Popen(["sh", "-c", script], **PIPES) as shell:
        recorder = record("--pid", shell.pid)
        print(file=shell.stdin, flush=True)
        assert "reading frames inside TLS" in next_line(recorder)
        time.sleep(0.3)  # The other process has had its turn too.
        assert shell.communicate("\n")[0] == "0\n"


def limited(name, soft, hard):
    return "prlimit", f"--{name}={soft}:{hard}"


def test_the_collector_raises_its_own_limit_on_files_and_not_its_commands(record, tmp_path):
    script = f"ulimit -n > {tmp_path}/said; grep 'open files' /proc/$PPID/limits >> {tmp_path}/said"
    record("--", "sh", "-c", script, wrapper=limited("nofile", 1000, 2000)).finish()
    assert (tmp_path / "said").read_text().split()[:5] == ["1000", "Max", "open", "files", "2000"]


def crowd_of(program, size):
    """It starts at a line of input, and its programs end with that input."""
    start = f"for i in $(seq {size}); do GOMAXPROCS=1 {program} <&3 >/dev/null & done"
    command = "sh", "-c", f"exec 3<&0; read go; {start}; wait; sleep 60"
    return subprocess.Popen(command, start_new_session=True, **PIPES)


def test_probes_leave_descriptors_for_the_rest(record, releases):
    files = 2 * (50 + 2 * os.cpu_count())
    with crowd_of(releases[0], files // 4 + 5) as crowd:
        with record("--pid", crowd.pid, wrapper=limited("nofile", files, files)) as recorder:
            print(file=crowd.stdin, flush=True)
            while "following" in (line := next_line(recorder)):
                pass
            os.killpg(crowd.pid, signal.SIGKILL)
    assert "limit on open files allows no more probes" in line


def test_probes_are_removed_when_no_thread_can_be_started(record, releases, cgroup):
    group = cgroup("pids")
    enter = "sh", "-c", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh"
    with crowd_of(releases[0], 3) as crowd:
        with record("--pid", crowd.pid, wrapper=enter) as recorder:
            before = links_of(recorder.process)
            print(file=crowd.stdin, flush=True)
            for _ in range(3):
                assert "following" in next_line(recorder)
            (group / "pids.max").write_text("1")
            crowd.stdin.close()
            wait_until(lambda: not links_of(recorder.process) - before, "the probes to go", 30)
            assert recorder.process.poll() is None
        os.killpg(crowd.pid, signal.SIGKILL)


SPINNER = """int getppid(void);
int main(void) { for (;; getppid()) for (volatile int i = 0; i < 9000000; i++); }"""


def test_a_collector_that_can_start_no_thread_still_names_functions(record, cgroup, tmp_path):
    own, traced = cgroup("pids"), cgroup("cgroup2", "traced")
    enter = "sh", "-c", f'echo $$ > {own}/cgroup.procs; exec "$@"', "sh"
    script = f"echo $$ > {traced}/cgroup.procs; exec {native(tmp_path, source=SPINNER)}"
    with record("--cgroup", traced, wrapper=enter) as recorder, ExitStack() as stack:
        (own / "pids.max").write_text("1")
        stack.callback(stack.enter_context(subprocess.Popen(["sh", "-c", script])).kill)
        recorder.await_text('label="main', "--no-events")


def test_the_file_of_a_program_is_not_kept_open_once_it_has_been_read(record, tmp_path):
    program = native(tmp_path, source=SPINNER)
    with subprocess.Popen(program) as process, ExitStack() as stack:
        stack.callback(process.kill)
        with record("--pid", process.pid) as recorder:
            recorder.await_text('label="main', "--no-events")
            wait_until(lambda: not holds(recorder, program), "the collector to let go", 20)


def holds(recorder, file):
    folders = " ".join(f"/proc/{pid}/fd" for pid in family_of(recorder.process.pid))
    return str(file) in subprocess.getoutput(f"ls -l {folders}")


def test_a_go_program_that_nobody_has_reaped_is_let_go(record, releases):
    with record() as recorder, subprocess.Popen(releases[0], **PIPES) as process:
        wait_until(lambda: "following" in next_line(recorder), "probes")
        process.stdin.close()
        wait_until(lambda: not holds(recorder, releases[0]), "the collector to let go", 20)


def test_a_program_that_was_touched_still_gets_probes(record, releases, tmp_path):
    service = shutil.copy(releases[0], tmp_path / "service")
    with record() as recorder, ExitStack() as stack:
        for _ in range(2):
            stack.enter_context(subprocess.Popen(service, **PIPES))
            wait_until(lambda: "goroutines of" in next_line(recorder), "probes")
            os.utime(service)


# It calls the plugin until a line comes, unloads it, and then only waits.
HOST = """#include <dlfcn.h>
#include <poll.h>
#include <stdio.h>
int main(int count, char** words) {
  void* plugin = dlopen(words[1], RTLD_NOW);
  void (*work)(void) = dlsym(plugin, "work");
  for (struct pollfd input = {0, POLLIN}; poll(&input, 1, 0) == 0;) work();
  dlclose(plugin);
  for (struct pollfd input = {0, 0}; poll(&input, 1, -1) == 0;) continue;
}"""
WORK = "void work(void) { for (volatile int i = 0; i < 9000000; i++) continue; }"


def test_a_library_keeps_its_names_through_a_deploy_and_is_let_go_once_unloaded(record, tmp_path):
    def library(name, source):
        return native(tmp_path, "-shared", "-fPIC", source=source).rename(tmp_path / name)

    padding = 'void innocent(void) { __asm__(".fill 999, 1, 0x90"); }'
    plugin, later = library("plugin.so", WORK), library("later.so", padding + WORK)
    host = native(tmp_path, source=HOST)
    with subprocess.Popen([host, plugin], **PIPES) as process:
        with record("--pid", process.pid) as recorder:
            recorder.await_text('label="work', "--no-events")
            later.rename(plugin)
            Path(shutil.copy(host, tmp_path / "copy")).rename(host)
            time.sleep(2)
            print(file=process.stdin, flush=True)
            wait_until(lambda: not holds(recorder, plugin), "the collector to let go", 20)
    assert not [one for one in recorder.trace.objects if "innocent" in one["label"]]


RELOADER = """#include <dlfcn.h>
#include <poll.h>
#include <stdio.h>
int main(int count, char** words) {
  do {
    void* plugin = dlopen(words[1], RTLD_NOW);
    void (*work)(void) = dlsym(plugin, "work");
    for (struct pollfd input = {0, POLLIN}; poll(&input, 1, 0) == 0;) work();
    dlclose(plugin);
  } while (getchar() != EOF);
}"""


def test_a_library_that_is_loaded_again_after_a_deploy_has_its_new_names(record, tmp_path):
    def library(name):
        source = WORK.replace("work", name) + f"void work(void) {{ {name}(); }}"
        return native(tmp_path, "-O0", "-shared", "-fPIC", source=source).rename(tmp_path / name)

    plugin, later = library("former"), library("latter")
    with subprocess.Popen([native(tmp_path, source=RELOADER), plugin], **PIPES) as process:
        with record("--pid", process.pid) as recorder:
            recorder.await_text('label="former', "--no-events")
            later.rename(plugin)
            print(file=process.stdin, flush=True)
            dump = [STITCH, "dump", "--no-events", recorder.path]
            wait_until(lambda: b'"latter' in subprocess.check_output(dump), "the new name", 30)


COUNTING = """import signal, sys
count = 0
def note(*_):
    global count
    count += 1
signal.signal(signal.SIGTERM, note)
signal.signal(signal.SIGUSR1, lambda *_: sys.exit(count))
print(flush=True)
while True:
    signal.pause()
"""


def test_a_signal_to_the_whole_group_reaches_the_command_once(tmp_path):
    command = STITCH, "record", "--output", tmp_path / "a", "--", sys.executable, "-c", COUNTING
    with subprocess.Popen(command, start_new_session=True, **PIPES) as job:
        job.stdout.readline()
        # The command has handled its own before the collector could pass on another.
        job.send_signal(signal.SIGSTOP)
        os.waitpid(job.pid, os.WUNTRACED)
        os.killpg(job.pid, signal.SIGTERM)
        time.sleep(0.2)
        job.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        job.send_signal(signal.SIGUSR1)
    assert job.returncode == 1


def test_a_hang_up_that_is_ignored_does_not_end_the_collector(record):
    with record(wrapper=["env", "--ignore-signal=HUP"]) as recorder:
        recorder.process.send_signal(signal.SIGHUP)
        time.sleep(0.3)
        assert recorder.process.poll() is None


def test_a_programs_packed_symbols_cannot_bloat_the_collector(record, tmp_path):
    program = native(tmp_path, "-s", source="int main(void) { for (volatile int i;; i = 0); }")
    packer = lzma.LZMACompressor(preset=0)
    packed = b"".join(packer.compress(bytes(1 << 20)) for _ in range(256)) + packer.flush()
    (tmp_path / "packed").write_bytes(packed)
    section = f"--add-section=.gnu_debugdata={tmp_path}/packed"
    subprocess.run(["objcopy", section, program], check=True)

    def peak():
        status = Path(f"/proc/{recorder.process.pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) << 10

    with record("--ring-size=256K") as recorder:
        before = peak()
        with subprocess.Popen(program) as process:
            try:
                recorder.await_text("[native]", "--no-events")
            finally:
                process.kill()
        assert peak() - before < 128 << 20


# It is sampled at a few instructions again and again, and at ever new ones.
RESTLESS = """#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  mlockall(MCL_CURRENT);
  for (;; getppid()) {
    for (volatile int i = 0; i < 1000000; i++) continue;
    __asm__ volatile(".rept 50000; pause; .endr");
  }
}"""


@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this machine has no FUSE")
def test_a_dead_file_server_under_a_program_does_not_stop_the_collector(record, tmp_path):
    native(tmp_path, source=RESTLESS)
    (mount := tmp_path / "mount").mkdir()
    command = "unshare", "--mount", "bindfs", "-f", "-o", "direct_io", tmp_path, mount
    with subprocess.Popen(command) as server, ExitStack() as stack:
        stack.callback(server.kill)
        wait_until(Path(f"/proc/{server.pid}/root/{mount}/native").exists, "the mount")
        program = subprocess.Popen(["nsenter", "-m", "-t", str(server.pid), mount / "native"])
        stack.callback(program.kill)
        recorder = record("--pid", program.pid)
        recorder.await_text('label="main', "--no-events")
        server.send_signal(signal.SIGSTOP)
        for _ in range(10):
            size = recorder.path.stat().st_size
            wait_until(lambda: recorder.path.stat().st_size > size, "another batch", 20)
            time.sleep(0.1)
    program.wait()
