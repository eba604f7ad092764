"""Scopes, namespaces, tiers, rights, loss and privacy."""

import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from threading import get_native_id

import pytest
from tracing import LIBC, Task, Trace, in_child, reap, wait_blocked

from lab.rig.cluster import Cluster
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until

SYS_WAIT4, SYS_GETPPID, PR_SET_NAME = 61, 110, 15


def stitch(*arguments, wrapper=()):
    return subprocess.run(
        list(map(str, [*wrapper, STITCH, *arguments])), capture_output=True, text=True, timeout=60
    )


def only_capabilities(names):
    """A wrapper that runs a command as nobody, with just these."""
    caps = ",".join(["-all", *(f"+{name}" for name in names)])
    return [
        "setpriv",
        "--reuid=65534",
        "--regid=65534",
        "--clear-groups",
        f"--inh-caps={caps}",
        f"--ambient-caps={caps}",
    ]


@pytest.mark.parametrize(
    "command, code",
    [(["sh", "-c", "exit 7"], 7), (["sh", "-c", "kill $$"], 143), (["/no/such"], 127)],
)
def test_the_commands_exit_code_is_returned(tmp_path, command, code):
    assert stitch("record", "--output", tmp_path / "a", "--", *command).returncode == code
    assert Trace(tmp_path / "a").batches[-1]["last"]


@pytest.mark.parametrize(
    "number", [signal.SIGTERM, signal.SIGTTIN, signal.SIGALRM, signal.SIGRTMIN + 3]
)
def test_signals_are_passed_on(record, tmp_path, number):
    script = f"trap 'exit 9' {number:d}; touch {tmp_path}/ready; while :; do sleep 0.01; done"
    recorder = record("--", "sh", "-c", script)
    wait_until((tmp_path / "ready").exists, "the command")
    recorder.process.send_signal(number)
    assert recorder.process.wait(60) == 9


@pytest.mark.parametrize(
    "flags, code, words",
    [
        (["--pid", "4194304"], 1, "process 4194304"),
        (["--cgroup", "/usr"], 2, "not a cgroup"),
        (["--pid", os.getpid(), "--", "true"], 2, "excludes"),
        (["--tier-rule", "web=port:http", "--", "true"], 2, "web=port:http"),
    ],
)
def test_bad_flags_leave_an_earlier_recording_alone(tmp_path, flags, code, words):
    (tmp_path / "a").write_text("earlier")
    result = stitch("record", "--output", tmp_path / "a", *flags)
    assert result.returncode == code and words in result.stderr
    assert (tmp_path / "a").read_text() == "earlier"


def test_a_process_tree_with_old_children_and_orphans(record):
    gate, done = os.pipe(), os.pipe()

    def old_child():
        os.read(gate[0], 1)
        in_child(
            lambda: (
                time.sleep(0.02),
                os.execvp("sh", ["orphan", "-c", f"echo >/proc/{me}/fd/{done[1]}"]),
            )
        )

    me = os.getpid()
    root = in_child(lambda: (reap(in_child(old_child)), os.read(gate[0], 1)))
    wait_blocked(root, SYS_WAIT4)
    recorder = record("--pid", root)
    os.write(gate[1], b"1")
    os.read(done[0], 1)
    os.write(gate[1], b"1")
    reap(root)
    trace = recorder.finish()
    (exec_event,) = trace.find(type="exec")
    assert exec_event["thread"]["name"] == "sh"
    assert len(trace.traced("pid")) == 3 and me not in trace.traced("pid")


@pytest.mark.parametrize("hierarchy", ["cgroup2", "pids", "name=systemd"])
def test_a_cgroup_with_those_below_it(record, cgroup, hierarchy):
    top, below, beside = (cgroup(hierarchy, name) for name in ("a", "a/below", "b"))

    def wander():
        for group in (beside, below, beside):
            (group / "cgroup.procs").write_text("0")
            os.getppid()

    with record("--cgroup", top) as recorder:
        reap(child := in_child(wander))
    assert recorder.trace.traced("pid") == {child}
    assert len(recorder.trace.find(type="exit", syscall=SYS_GETPPID)) == 1


@pytest.mark.parametrize("hierarchy", ["cgroup2", "pids"])
def test_a_cgroup_that_is_made_anew_is_traced_from_its_first_call(record, cgroup, hierarchy):
    folder = cgroup(hierarchy)
    with record("--cgroup", folder) as recorder:
        recorder.freeze()
        for _ in range(3):
            folder.rmdir()
            folder.mkdir()
            subprocess.run(["sh", "-c", f"echo 0 > {folder}/cgroup.procs; exec true"], check=True)
    assert [event["thread"]["name"] for event in recorder.trace.find(type="exec")] == ["true"] * 3


def test_a_program_keeps_its_tier_when_its_file_is_moved_aside(record, tmp_path):
    server = shutil.copy("/bin/sh", tmp_path / "server")
    script = f"mv {server} {server}.old; sleep 1.2; (sleep 0.1; :); :"
    trace = record("--", server, "-c", script).finish()
    assert "server" in trace.traced("tier")
    assert not [line for line in trace.of("thread") if line["tier"] == "server.old"]


@pytest.mark.parametrize(
    "flags, tiers",
    [
        ([], {"orders", "ledger"}),
        (["--tier-by-program", "--tier-rule=db=unit:ledger.service"], {"sleep", "db"}),
    ],
)
def test_services_that_run_one_program_are_tiers_of_their_own(record, cgroup, flags, tiers):
    cgroup("cgroup2", "slice")
    units = [cgroup("cgroup2", f"slice/{name}.service") for name in ("orders", "ledger")]
    script = "".join(f"echo $$ > {unit}/cgroup.procs; sleep 0.1; " for unit in units) + ":"
    threads = record(*flags, "--", "sh", "-c", script).finish().of("thread")
    assert {t["tier"] for t in threads if t["name"] == "sleep" and t["tier"]} == tiers


def test_each_name_of_one_file_is_a_tier_of_its_own(record, tmp_path):
    """Both are on the list of words for threads. Any other is masked until it has been sought."""
    first = shutil.copy("/bin/true", tmp_path / "reader")
    os.link(first, tmp_path / "writer")
    script = f"for i in $(seq 30); do {first}; {tmp_path}/writer; done"
    threads = record("--", "sh", "-c", script).finish().of("thread")
    named = {(t["name"], t["tier"]) for t in threads if t["tier"] in ("reader", "writer")}
    assert named == {("reader", "reader"), ("writer", "writer")}


def test_a_pid_namespace_with_another_inside_and_reused_pids(tmp_path, workload):
    script = f"""
      {STITCH} record --output {tmp_path}/a 2>{tmp_path}/log &
      until grep -q tracing {tmp_path}/log; do sleep 0.01; done
      for i in 1 2 3; do echo 499 > /proc/sys/kernel/ns_last_pid; {workload} calls 1; done
      unshare --pid --fork {workload} calls 1
      kill $!; wait $!"""
    subprocess.run(
        ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", script], check=True, timeout=60
    )
    trace = Trace(tmp_path / "a")
    workloads = [t for t in trace.threads if t["name"] == "workload" and t["traced"]]
    # A thread of the collector may take a number in between.
    assert [t["pid"] for t in workloads][:3] == [500] * 3 and 502 <= workloads[3]["pid"] < 510
    assert len({t["process"] for t in workloads}) == 4
    assert 0 not in trace.traced("tid")
    assert trace.traced("name") <= {"sh", "grep", "sleep", "unshare", "workload"}


def test_a_stitcher_on_the_traced_host_is_left_out(tmp_path, workload):
    serve = f"{STITCH} serve --listen 127.0.0.1:0 --http 127.0.0.1:0 --data"
    script = f"""
      await() {{ until grep -qs "$1" "$2"; do sleep 0.01; done; }}
      {serve} older 2>older.log &
      await ready older.log
      {STITCH} record --output a 2>log & recorder=$!
      await tracing log
      {serve} newer 2>newer.log &
      await ready newer.log
      {STITCH} record --output b -- {workload} calls 1
      kill $recorder; wait $recorder"""
    command = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", script]
    subprocess.run(command, check=True, timeout=60, cwd=tmp_path)
    trace = Trace(tmp_path / "a")
    assert not [name for name in trace.traced("name") if name.startswith("stitch-")]
    assert not [e for e in trace.find(type="exec") if e["thread"]["tier"] == "stitch"]
    assert "workload" in trace.traced("tier")


def test_a_time_namespace_a_day_ahead(tmp_path):
    clock = "import time; print(time.monotonic_ns(), time.time_ns())"
    wrapper = ["unshare", "--time", "--monotonic", "86400", "--fork"]
    result = stitch(
        "record", "--output", tmp_path / "a", "--", sys.executable, "-c", clock, wrapper=wrapper
    )
    monotonic, wall = map(int, result.stdout.split())
    trace = Trace(tmp_path / "a")
    assert trace.events[0]["time"] < monotonic < trace.events[-1]["time"]
    (offset,) = {batch["clock_offset"] for batch in trace.batches}
    assert abs(monotonic + offset - wall) < 10**9


def test_an_idle_host_sends_progress(record):
    trace = record("--", "sleep", "1").finish()
    assert [batch for batch in trace.batches[1:-1] if batch["events"] == 0]
    assert all(a["progress"] == b["begin"] for a, b in zip(trace.batches, trace.batches[1:]))


def test_tiers_by_program_port_and_cgroup(record, cgroup, workload):
    group = cgroup("cgroup2")
    listener = socket.create_server(("127.0.0.1", 0))
    rules = [
        "batch=program:work*",
        f"web=port:{listener.getsockname()[1]}",
        f"db=cgroup:/{group.name}",
    ]
    gate = os.pipe()

    def database():
        (group / "cgroup.procs").write_text("0")
        os.read(gate[0], 1)

    with record("--tier", "rest", *(f"--tier-rule={rule}" for rule in rules)) as recorder:
        db, web = in_child(database), in_child(listener.accept)
        batch = in_child(lambda: os.execv(workload, [workload, "calls"]))
        socket.create_connection(listener.getsockname())
        recorder.await_text('tier="db"')
        os.write(gate[1], b"1")
        reap(db, web, batch)
    tiers = [recorder.trace.thread(pid)["tier"] for pid in (db, web, batch, get_native_id())]
    assert tiers == ["db", "web", "batch", "rest"]


@pytest.mark.parametrize("hierarchy", ["cgroup2", "pids"])
def test_a_tier_goes_by_the_cgroup_at_the_event(record, cgroup, hierarchy):
    """The collector reads late: one process has moved by then, and another has ended."""
    groups = {name: cgroup(hierarchy, name) for name in ("start", "a", "b", "b/deep")}
    rules = [f"--tier-rule={name}=cgroup:/{groups[name].name}" for name in "ab"]
    moved, gate = os.pipe(), os.pipe()

    def move(pid, name):
        (groups[name] / "cgroup.procs").write_text(str(pid))

    def start():
        pid = in_child(lambda: (move(0, "start"), os.write(moved[1], b"1"), os.read(gate[0], 1)))
        os.read(moved[0], 1)
        return pid

    with record("--tier", "rest", *rules) as recorder:
        recorder.freeze()
        reap(brief := in_child(lambda: move(0, "b/deep")))
        moves, stays = start(), start()
        move(moves, "a")
        recorder.process.send_signal(signal.SIGCONT)
        try:
            recorder.await_text(f"tid={stays} ")
        finally:
            os.write(gate[1], b"11")
            reap(moves, stays)
    tiers = [recorder.trace.thread(pid)["tier"] for pid in (moves, stays, brief, get_native_id())]
    assert tiers == ["a", "rest", "b", "rest"]


def test_cgroup_rules_start_at_the_collectors_cgroup_namespace(tmp_path, cgroup, workload):
    top, inner = cgroup("cgroup2"), cgroup("cgroup2", "a/inner")
    script = f"""
      echo 0 > {top}/cgroup.procs
      exec unshare --cgroup {STITCH} record --output {tmp_path}/a --tier-rule db=cgroup:/inner -- \\
        sh -c 'echo 0 > {inner}/cgroup.procs; exec {workload} calls 1'"""
    subprocess.run(["sh", "-c", script], check=True, timeout=60)
    assert Trace(tmp_path / "a").find(type="end")[-1]["thread"]["tier"] == "db"


def test_the_collector_takes_a_long_time_slice_and_its_command_does_not(tmp_path):
    version = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
    if version < (6, 12) or "se.slice" not in subprocess.getoutput("cat /proc/self/sched"):
        pytest.skip("this kernel has no time slices to choose or to read")
    slices = "awk '/se.slice/ {print $3}' /proc/$$/sched /proc/$PPID/sched"
    done = stitch(
        "record", "--output", tmp_path / "a", "--", "sh", "-c", slices, wrapper=["chrt", "-o", "0"]
    )
    command, collector = map(int, done.stdout.split())
    assert command < collector == 20_000_000


def test_a_renamed_thread(record):
    with record() as recorder:
        task = Task(LIBC.prctl, PR_SET_NAME, b"new \x1b[2J\xff")
        task.result()
    assert recorder.trace.thread(task.native_id)["name"] == "new \x1b[2J\ufffd"
    assert "\x1b" not in stitch("dump", recorder.path).stdout


WAKING = "trap 'exit 0' TERM; while :; do sleep 0.01; done"
RENAMING = """
import ctypes, sys, time
time.sleep(1.1)
sys.stdin.readline()
while True:
    ctypes.CDLL(None).prctl(15, b"for alice")
"""


def test_a_name_that_a_neighbour_takes_at_its_work_stays_on_the_host(record):
    pinned = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    with subprocess.Popen([*pinned, sys.executable, "-c", RENAMING], stdin=subprocess.PIPE) as busy:
        try:
            with record("--", *pinned, "sh", "-c", WAKING) as recorder:
                busy.stdin.close()
                recorder.await_text(f"tid={busy.pid} ")
                comm = Path(f"/proc/{busy.pid}/comm")
                wait_until(lambda: "alice" in comm.read_text(), "the new name")
                time.sleep(3)
        finally:
            busy.kill()
    assert "alice" not in stitch("dump", recorder.path).stdout


def test_a_frozen_collector_counts_what_it_loses(record, workload):
    calls = 50000
    pipe = subprocess.PIPE
    shell = subprocess.Popen(["sh"], stdin=pipe, stdout=pipe, text=True, bufsize=1)

    def call(count):
        shell.stdin.write(f"{workload} calls {count}; echo\n")
        shell.stdout.readline()

    with record("--ring-size", "64K", "--pid", shell.pid) as recorder:
        recorder.freeze()
        call(calls)
        recorder.process.send_signal(signal.SIGCONT)
        recorder.await_text("\ngap")
        call(3)
    shell.communicate()
    trace = recorder.trace
    delivered = trace.find(syscall=SYS_GETPPID)
    lost = trace.lost["ring_full"]
    # The programs' starts and the scheduler make some hundreds of other events.
    assert 2 * calls <= len(delivered) + lost < 2 * calls + 3000 and lost > calls
    last_gap = trace.find(type="gap")[-1]
    assert len([e for e in delivered if e["time"] > last_gap["time"]]) == 6
    assert len(recorder.log.splitlines()) <= 3


def test_the_application_outlives_a_killed_collector(record, tmp_path, workload):
    recorder = record(
        "--", "sh", "-c", f"kill -KILL $PPID; {workload} pingpong 5000 && touch {tmp_path}/done"
    )
    wait_until((tmp_path / "done").exists, "the application")
    assert recorder.process.wait() == -signal.SIGKILL


def test_the_command_outlives_a_full_disk(tmp_path):
    limit = ["prlimit", "--fsize=200"]
    result = stitch(
        "record",
        "--output",
        tmp_path / "a",
        "--",
        "sh",
        "-c",
        "sleep 0.5; echo finished",
        wrapper=limit,
    )
    assert (result.returncode, result.stdout) == (1, "finished\n") and str(
        tmp_path
    ) in result.stderr


def test_only_observing_programs_are_loaded(record):
    with record() as recorder:
        folder = f"/proc/{recorder.process.pid}/fdinfo"
        lines = subprocess.run(
            f"cat {folder}/*", shell=True, capture_output=True, text=True
        ).stdout.splitlines()
    kinds = {line for line in lines if line.startswith(("prog_type", "link_type"))}
    # Uprobes, a timer, a raw tracepoint that is only run by hand, and tracepoints.
    programs = {f"prog_type:\t{number}" for number in (2, 7, 17, 26)}
    assert "prog_type:\t26" in kinds
    assert kinds <= programs | {"link_type:\traw_tracepoint", "link_type:\tperf"}


def test_no_payload_argument_or_environment_value_is_recorded(tmp_path):
    secret = "4111222233334444"
    script = f"""
import ctypes, os, socket, sys
secret = sys.argv[1].encode()
listener = socket.create_server(("127.0.0.1", 0))
ends = [socket.create_connection(listener.getsockname()), listener.accept()[0]]
pair = socket.socketpair()
file = os.open("{tmp_path}/" + sys.argv[1], os.O_CREAT | os.O_RDWR)
sockets = [[end.fileno() for end in both] for both in (ends, pair)]
for source, sink in [*sockets, os.pipe(), (file, file)]:
    os.write(sink, secret)
    os.read(source, 100)
# A futex with the secret where a mutex has its owner.
ctypes.CDLL(None).syscall(202, ctypes.create_string_buffer(bytes(8) + secret), 128, 2, None)
"""
    command = ["env", f"CARD={secret}", sys.executable, "-c", script, secret]
    assert stitch("record", "--output", tmp_path / "a", "--", *command).returncode == 0
    trace = Trace(tmp_path / "a")
    assert len(trace.find(type="exit", op="write", value=len(secret))) == 4
    words = {int.from_bytes(secret[i : i + 4].encode(), "little") for i in range(len(secret) - 3)}
    for line in trace.lines:
        for value in line.values():
            assert secret[:8] not in value if isinstance(value, str) else value not in list(words)


@pytest.mark.parametrize(
    "names, missing",
    [(["bpf", "perfmon"], None), (["bpf"], "CAP_PERFMON"), (["perfmon"], "CAP_BPF")],
)
def test_the_documented_capabilities_are_enough_and_needed(names, missing):
    with open(STITCH) as program:  # Its folder may be closed to other users.
        command = [*only_capabilities(names), "/proc/self/fd/0", "doctor"]
        result = subprocess.run(command, stdin=program, capture_output=True, text=True)
    problems = [
        line.split()[1] for line in result.stdout.splitlines() if line.startswith("MISSING")
    ]
    assert (result.returncode, problems) == (
        (1, [f"{missing}:"]) if missing else (0, [])
    ), result.stderr


def test_collect_delivers_every_event(tmp_path, workload):
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        flags = ["--cluster", cluster.address, "--spool", tmp_path / "spool"]
        result = stitch("collect", *flags, "--", workload, "calls", "20000")
        assert result.returncode == 0, result.stderr
        audit = cluster.json("audit")
    assert (
        f"{audit['acknowledged']} events, 0 lost" in result.stderr and audit["acknowledged"] > 40000
    )
