"""Wakes, switches, futexes and file locks, as the kernel side reports them."""

import ctypes
import errno
import fcntl
import mmap
import os
import select
import signal
import socket
import subprocess
import time

import pytest
from tracing import (
    FUTEX_PRIVATE,
    FUTEX_WAIT,
    FUTEX_WAKE,
    LIBC,
    SYS_FUTEX,
    Task,
    compile_workload,
    futex,
    in_child,
    reap,
    wait_blocked,
)

from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until

CPU = str(max(os.sched_getaffinity(0)))
SYS_READ, SYS_FCNTL, SYS_FLOCK, SYS_SIGTIMEDWAIT = 0, 72, 73, 128
SYS_RESTART, ERESTART_RESTARTBLOCK = 219, 516


def address_of(memory):
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


def calls_at_wakes(trace):
    """Each wake by a thread, with the entry of the call that the waker was in."""
    calls = {}
    for event in trace.events:
        if event["type"] in ("enter", "exit"):
            calls[event["thread"]["id"]] = event if event["type"] == "enter" else None
        elif event["type"] == "wake" and event["thread"]:
            yield event, calls.get(event["thread"]["id"])


def test_a_bystander_is_never_a_waker(record, workload):
    def scenario():
        os.sched_setaffinity(0, {int(CPU)})
        spinner = subprocess.Popen([workload, "spin", "60000"])
        with socket.create_server(("127.0.0.1", 0)) as listener:
            client = socket.create_connection(listener.getsockname())
            server = listener.accept()[0]
        reader = Task(lambda: [server.recv(1) for _ in range(300)])
        for _ in range(300):
            time.sleep(0.001)
            client.send(b"x")
        reader.result()
        return spinner

    with record() as recorder:
        sleeper = Task(scenario)
        spinner = sleeper.result()
    spinner.kill()
    spinner.wait()
    trace = recorder.trace
    assert len(trace.find(type="wake", thread=None, object=trace.thread(sleeper.native_id))) >= 250
    for wake, call in calls_at_wakes(trace):
        spinning = wake["thread"]["tid"] == spinner.pid and (not call or call["syscall"] == 228)
        assert not spinning and not (
            call and call["op"] == "write" and call["object"]["kind"] == "tcp"
        )


def test_every_blocked_wait_of_a_ping_pong_has_its_waker(record, workload):
    trace = record("--", workload, "pingpong", "5000").finish()
    woken, waits = set(), 0
    wakes = {id(wake): call for wake, call in calls_at_wakes(trace)}
    asleep = {}
    for event in trace.events:
        thread = event["thread"] and event["thread"]["id"]
        if event["type"] == "wake":
            call = wakes.get(id(event))
            woken.add(
                (
                    event["object"]["id"],
                    call and call["op"] == "futex_wake" and call["object"]["id"],
                )
            )
        elif event["type"] == "switch_out" and event["off"] == "sleeping":
            asleep[thread] = True
        elif event["type"] == "exit":
            if (
                asleep.pop(thread, False)
                and event["op"] == "futex_wait"
                and event["object"]["label"] in ("turn", "")
                and event["syscall"] == SYS_FUTEX
                and not event["flags"]
            ):
                assert (thread, event["object"]["id"]) in woken
                waits += 1
            woken = {wake for wake in woken if wake[0] != thread}
    assert waits > 100 and not trace.lost


def test_two_thousand_blocked_threads(record, workload):
    trace = record("--ring-size", "16M", "--", workload, "blocked", "2000").finish()
    waits = [e for e in trace.find(type="exit", op="futex_wait") if not e["flags"]]
    assert len({e["thread"]["id"] for e in waits}) == len(waits) == 2000
    assert len({e["object"]["id"] for e in waits}) == 1
    assert len(trace.find(type="fork")) == 2000 and len(trace.find(type="end")) == 2001


@pytest.mark.parametrize("flag", [FUTEX_PRIVATE, 0])
def test_one_address_in_two_processes_is_two_futexes(record, flag):
    word = address_of(memory := mmap.mmap(-1, 4096, mmap.MAP_PRIVATE))
    with record() as recorder:
        reap(in_child(lambda: futex(word, FUTEX_WAKE | flag, 77)))
        futex(word, FUTEX_WAKE | flag, 77)
        futex(word, FUTEX_WAKE | FUTEX_PRIVATE, 77)
    memory.close()
    child, parent, again = (e["object"] for e in recorder.trace.find(type="enter", value=77))
    assert child["key"] == parent["key"] == hex(word)
    assert child["process"] != parent["process"] and parent == again


def test_a_shared_futex_is_one_at_any_address(record):
    file = os.memfd_create("shared")
    os.ftruncate(file, 8192)
    whole, second_page = mmap.mmap(file, 8192), mmap.mmap(file, 4096, offset=4096)
    word = address_of(second_page) + 8
    with record() as recorder:
        waiter = in_child(lambda: futex(word, FUTEX_WAIT, 0))
        wait_blocked(waiter, SYS_FUTEX, word)
        assert futex(address_of(whole) + 8, FUTEX_WAKE, 77) == 0
        assert futex(address_of(whole) + 4096 + 8, FUTEX_WAKE, 77) == 1
        reap(waiter)
    trace = recorder.trace
    elsewhere, woken = (e["object"] for e in trace.find(type="enter", value=77))
    assert woken != elsewhere
    assert trace.find(type="exit", op="futex_wait", thread=trace.thread(waiter), object=woken)


@pytest.mark.parametrize("build", [[], ["-no-pie"], ["-s", "-rdynamic"]])
def test_a_lock_gets_its_symbol_or_call_site_and_its_owner(record, tmp_path, build):
    workload = compile_workload(tmp_path, *build)
    with record() as recorder:
        program = subprocess.Popen(
            [workload, "locks"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        named, unnamed = program.stdout.readline().split()

        def labelled():
            dump = [STITCH, "dump", "--no-events", recorder.path]
            text = subprocess.run(dump, capture_output=True, text=True).stdout
            return all(f'"{address}" label=' in text for address in (named, unnamed))

        try:
            wait_until(labelled, "labels")
        finally:
            program.communicate("\n")
    trace = recorder.trace
    locks = {o["key"]: o for o in trace.objects if o["kind"] == "futex"}
    assert (locks[named]["label"], locks[unnamed]["label"]) == ("ledger_mutex", "in commit_entries")
    waits = trace.find(type="enter", op="futex_wait", object=locks[named])
    users = {e["thread"]["tid"] for e in trace.find(object=locks[named])}
    assert set() < {e["position"] for e in waits} - {0} <= users


@pytest.mark.parametrize("lock, syscall", [(fcntl.flock, SYS_FLOCK), (fcntl.lockf, SYS_FCNTL)])
def test_a_file_lock_passes_between_processes(record, tmp_path, lock, syscall):
    with record("--name-routes") as recorder, open(tmp_path / "rows.lock", "w") as file:
        lock(file, fcntl.LOCK_EX)
        waiter = in_child(lambda: lock(open(file.name, "w"), fcntl.LOCK_EX))
        wait_blocked(waiter, syscall)
        lock(file, fcntl.LOCK_UN)
        reap(waiter)
    trace = recorder.trace
    (wait,) = trace.find(type="exit", op="file_lock", thread=trace.thread(waiter))
    assert wait["object"]["label"] == "rows.lock"
    causes = [call for wake, call in calls_at_wakes(trace) if wake["object"]["tid"] == waiter]
    assert ("file_unlock", wait["object"]) in [
        (call["op"], call["object"]) for call in causes if call
    ]


def test_a_refused_file_lock_tells_its_bytes_and_kind(record, tmp_path):
    def try_both():
        with open(file.name, "w+") as own:
            fcntl.lockf(own, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 124)
            with pytest.raises(OSError):
                fcntl.lockf(own, fcntl.LOCK_EX | fcntl.LOCK_NB, 2, 119)
            fcntl.lockf(own, fcntl.LOCK_EX, 3, 7, os.SEEK_END)
            fcntl.flock(own, fcntl.LOCK_SH)

    with record() as recorder, open(tmp_path / "rows.lock", "w") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 120)
        reap(waiter := in_child(try_both))
    trace = recorder.trace
    entries, exits = (
        trace.find(type=edge, op="file_lock", thread=trace.thread(waiter))
        for edge in ("enter", "exit")
    )
    assert [(e["position"], e["value"], e["flags"]) for e in entries] == [
        (124, 1, ["shared", "ranged"]),
        (119, 2, ["ranged"]),
        (7, 0, []),
        (0, 0, ["shared", "ranged"]),
    ]
    assert [e["value"] for e in exits] == [0, -errno.EAGAIN, 0, 0]


def test_a_signal_and_a_pipe_name_their_wakers(record):
    source, sink = os.pipe()

    def wait_for_both():
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGUSR1})
        signal.sigwait({signal.SIGUSR1})
        os.read(source, 1)

    with record() as recorder:
        child = in_child(wait_for_both)
        wait_blocked(child, SYS_SIGTIMEDWAIT)
        os.kill(child, signal.SIGUSR1)
        wait_blocked(child, SYS_READ)
        os.write(sink, b"x")
        reap(child)
    causes = [
        call["op"]
        for wake, call in calls_at_wakes(recorder.trace)
        if call and wake["object"]["tid"] == child
    ]
    assert {"signal", "write"} <= set(causes)


def test_the_neighbour_that_took_the_cpu_is_named(record):
    """Woken from that CPU, it is next by its priority, whatever else runs there."""
    pin, pipe = ["taskset", "-c", CPU], subprocess.PIPE
    urgent = [*pin, "chrt", "--fifo", "1", "cat"]
    with subprocess.Popen(urgent, stdin=pipe, stdout=pipe, bufsize=0) as neighbour:
        neighbour.stdin.write(b"\n")
        assert neighbour.stdout.readline()
        trace = record("--", *pin, "sh", "-c", f"echo > /proc/{neighbour.pid}/fd/0").finish()
    takers = [e["object"] for e in trace.find(type="switch_out", off="preempted") if e["object"]]
    assert (neighbour.pid, "cat", False) in {(t["pid"], t["name"], t["traced"]) for t in takers}
    assert all(e["thread"]["traced"] for e in trace.find(type="enter"))


def test_a_brief_task_after_a_busy_neighbour_is_not_named(record):
    """By their priorities the three get the CPU in turn, when the first lets go of it."""

    def await_turn(priority, gate):
        os.sched_setaffinity(0, {int(CPU)})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))
        os.read(gate[0], 1)

    def burn():
        await_turn(3, start)
        os.write(turn[1], b"1")
        os.write(first[1], b"1")
        end = time.monotonic() + 0.05
        while time.monotonic() < end:
            pass
        os.read(finish[0], 1)

    enter, start, first, turn, finish = (os.pipe() for _ in range(5))
    busy = in_child(burn)
    brief = in_child(lambda: (await_turn(2, first), os.read(finish[0], 1)))
    victim = in_child(lambda: (await_turn(1, enter), os.read(turn[0], 1)))
    for pid, gate in (busy, start), (brief, first), (victim, enter):
        wait_blocked(pid, SYS_READ, gate[0])
    with record("--pid", victim) as recorder:
        os.write(enter[1], b"1")  # It is traced from its next call on.
        wait_blocked(victim, SYS_READ, turn[0])
        released = time.monotonic_ns()
        os.write(start[1], b"1")
        reap(victim)
    os.write(finish[1], b"12")
    reap(busy, brief)
    switches = [e for e in recorder.trace.find(type="switch_in") if e["time"] > released]
    assert switches[0]["object"]["pid"] == busy


def test_a_switch_after_a_neighbour_says_which_traced_thread_came_before(record, workload):
    spin = f"taskset -c {CPU} {workload} spin"
    neighbour = subprocess.Popen([*spin.split(), "60000"])
    try:
        trace = record("--", "sh", "-c", f"{spin} 200 & {spin} 200; wait").finish()
    finally:
        neighbour.kill()
        neighbour.wait()
    unit, left, errors = 65536, {}, []
    for event in trace.events:
        if event["type"] == "switch_out":
            left[event["thread"]["id"]] = event["time"]
        elif event.get("last_traced") in left:
            errors.append(abs(event["time"] - left[event["last_traced"]] - event["untraced_ns"]))
    assert len(errors) >= 5 and sorted(errors)[len(errors) // 2] < 2 * unit


@pytest.fixture
def limited(cgroup):
    """A cgroup that may use a tenth of a CPU."""
    unified = os.path.exists("/sys/fs/cgroup/cgroup.controllers")
    group = cgroup("cgroup2" if unified else "cpu")
    (group / ("cpu.max" if unified else "cpu.cfs_quota_us")).write_text("10000")
    return group


def test_throttling(record, workload, limited):
    script = f"echo $$ > {limited}/cgroup.procs; exec {workload} spin 50"
    assert record("--", "sh", "-c", script).finish().find(type="switch_out", off="throttled")


def test_a_thread_that_wakes_in_a_throttled_cgroup_is_throttled(record, workload, limited):
    def throttlings():
        return int((limited / "cpu.stat").read_text().partition("nr_throttled")[2].split()[0])

    modes = ["naps"], ["spin", "60000"]
    programs = [subprocess.Popen(["taskset", "-c", CPU, workload, *mode]) for mode in modes]
    try:
        with record("--pid", programs[0].pid) as recorder:
            recorder.await_text('traced=true name="workload"', "--no-events")
            for program in programs:
                (limited / "cgroup.procs").write_text(str(program.pid))
            wait_until(lambda: throttlings() >= 15, "the quota to run out often")
    finally:
        for program in programs:
            program.kill()
            program.wait()
    assert len(recorder.trace.find(type="switch_out", off="throttled")) >= 5


def test_a_sync_waits_for_the_disk(record):
    # Beside the build, as /tmp may be in memory.
    file = os.open(os.path.dirname(STITCH), os.O_TMPFILE | os.O_WRONLY)
    with record() as recorder:
        os.write(file, bytes(2**20))
        os.fdatasync(file)
    os.close(file)
    enter, leave = recorder.trace.find(op="sync")
    assert enter["object"]["kind"] == "file"
    on_disk = recorder.trace.find(type="switch_out", off="disk", thread=enter["thread"])
    assert any(enter["time"] <= e["time"] <= leave["time"] for e in on_disk)


def test_data_behind_a_lock_is_not_its_owner(record):
    """Rust's mutex and malloc's also sleep on 2, and a container's tids are small numbers."""
    words = (ctypes.c_uint32 * 10)(2, 0, os.getpid())
    with record() as recorder:
        waiter = Task(futex, address_of(words), FUTEX_WAIT | FUTEX_PRIVATE, 2)
        wait_blocked(waiter.native_id, SYS_FUTEX, address_of(words))
        futex(address_of(words), FUTEX_WAKE | FUTEX_PRIVATE, 1)
        waiter.result()
    waits = recorder.trace.find(type="enter", op="futex_wait", value=2)
    (wait,) = (e for e in waits if e["object"]["key"] == hex(address_of(words)))
    assert wait["position"] == 0


def test_a_timed_wait_stays_one_after_a_stop(record):
    word = address_of(memory := mmap.mmap(-1, 4096))
    minute = (ctypes.c_long * 2)(60)
    with record() as recorder:
        waiter = in_child(lambda: futex(word, FUTEX_WAIT, 0, minute))
        wait_blocked(waiter, SYS_FUTEX, word)
        os.kill(waiter, signal.SIGSTOP)
        os.waitpid(waiter, os.WUNTRACED)
        os.kill(waiter, signal.SIGCONT)
        wait_blocked(waiter, SYS_RESTART)
        futex(word, FUTEX_WAKE, 77)
        reap(waiter)
    memory.close()
    trace = recorder.trace
    (wake,) = trace.find(type="enter", value=77)
    waits = trace.find(type="exit", op="futex_wait", object=wake["object"])
    assert [e["value"] for e in waits] == [-ERESTART_RESTARTBLOCK, 0]


def test_a_poll_has_its_timeout_rounded_down(record):
    with record() as recorder, open(os.eventfd(1)) as ready:
        poller = select.poll()
        poller.register(ready)
        for milliseconds in 5000, 3, None:
            poller.poll(milliseconds)
        select.select([ready], [], [], 70)
    polls = recorder.trace.find(type="enter", op="poll")
    timeouts = [e["value"] if "timed" in e["flags"] else None for e in polls]
    assert [4096, 2, None, 65536] in (timeouts[i : i + 4] for i in range(len(polls)))


def test_a_word_in_the_waiters_own_stack_is_marked(record, workload):
    waits = record("--", workload, "local").finish().find(type="enter", op="futex_wait")
    assert [e["flags"] for e in waits] == [["timed", "on_stack"], ["timed"]]


def test_a_semaphore_of_old_musl_sleeps_as_one_of_later_musl(record, workload):
    waits = record("--", workload, "musl").finish().find(type="enter", op="futex_wait")
    assert [e["value"] for e in waits] == [-(2**31), -1]


def test_a_wait_for_several_futexes_names_none(record):
    word = address_of(memory := mmap.mmap(-1, 4096, mmap.MAP_PRIVATE))
    memory[0], flags, waitv = 2, 2 | FUTEX_PRIVATE, 449
    vector = (ctypes.c_uint64 * 6)(2, word, flags, 0, word + 64, flags)
    with record() as recorder:
        arguments = map(ctypes.c_size_t, (ctypes.addressof(vector), 2, 0, 0, 0))
        waiter = Task(LIBC.syscall, waitv, *arguments)
        wait_blocked(waiter.native_id, waitv)
        assert futex(word + 64, FUTEX_WAKE | FUTEX_PRIVATE, 1) == 1
        waiter.result()
    (wait,) = recorder.trace.find(type="enter", op="futex_wait", syscall=waitv)
    assert not wait["object"] and not wait["value"]


@pytest.mark.parametrize("number", [449, 455], ids=["futex_waitv", "futex_wait"])
def test_the_newer_futex_calls_have_their_futex(record, number):
    word = address_of(memory := mmap.mmap(-1, 4096, mmap.MAP_PRIVATE))
    memory[0], flags, anyone = 2, 2 | FUTEX_PRIVATE, 0xFFFFFFFF
    vector = (ctypes.c_uint64 * 3)(2, word, flags)
    first = (ctypes.addressof(vector), 1, 0, 0) if number == 449 else (word, 2, anyone, flags)
    if LIBC.syscall(number, 0, 0, 0, 0, 0, 0) < 0 and ctypes.get_errno() == errno.ENOSYS:
        pytest.skip("this kernel does not have the call")
    with record() as recorder:
        waiter = Task(LIBC.syscall, number, *map(ctypes.c_size_t, (*first, 0, 0)))
        wait_blocked(waiter.native_id, number)
        assert futex(word, FUTEX_WAKE | FUTEX_PRIVATE, 77) == 1
        waiter.result()
    (wake,) = recorder.trace.find(type="enter", op="futex_wake", value=77)
    assert recorder.trace.find(type="enter", op="futex_wait", object=wake["object"], value=2)
