"""Records the test's own process, or a command, and reads the recording back."""

import ctypes
import json
import os
import signal
import subprocess
import threading
from concurrent.futures import Future
from pathlib import Path

import pytest

from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until

LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNET = 0x40000000
SYS_FUTEX = 202
FUTEX_WAIT, FUTEX_WAKE, FUTEX_PRIVATE = 0, 1, 128
ON_ARM64 = {0: 63, 45: 207, 60: 93, 61: 260, 72: 25, 73: 32, 128: 137, 202: 98, 219: 128}


def own_number(syscall):
    """Events and tests have x86-64's numbers of calls, whatever the machine."""
    return ON_ARM64.get(syscall, syscall) if os.uname().machine == "aarch64" else syscall


class Trace:
    """A recording. Each event's `thread` and `object` are replaced by their last definitions."""

    def __init__(self, path):
        dump = subprocess.run([STITCH, "dump", "--json", path], check=True, capture_output=True)
        self.lines = json.loads(b"[" + b",".join(dump.stdout.splitlines()) + b"]")
        self.batches = self.of("batch")
        self.lost = self.batches[-1]["lost"]
        self.ids = {line["id"]: line for line in self.lines if "id" in line}
        self.threads = [line for line in self.ids.values() if line["type"] == "thread"]
        self.objects = [line for line in self.ids.values() if line["type"] == "object"]
        self.events = []
        defined = {0}
        for line in self.lines:
            if "id" in line:
                defined.add(line["id"])
            elif "time" in line:
                assert {line["thread"], line["object"]} <= defined, f"undefined id in {line}"
                ids = {name: self.ids.get(line[name]) for name in ("thread", "object")}
                self.events.append(line | ids)

    def of(self, kind):
        return [line for line in self.lines if line["type"] == kind]

    def find(self, **fields):
        """The events whose fields have these values."""
        return [e for e in self.events if all(e.get(k) == v for k, v in fields.items())]

    def thread(self, tid):
        (thread,) = [t for t in self.threads if t["tid"] == tid and t["traced"]]
        return thread

    def traced(self, field):
        return {thread[field] for thread in self.threads if thread["traced"]}

    def sockets(self, port):
        """The client's and the server's end of the connection from a client's port."""
        tcp = [o for o in self.objects if o["kind"] == "tcp"]
        (client,) = [o for o in tcp if o["local"].endswith(f":{port}") and not o["accepted"]]
        (server,) = [o for o in tcp if o["key"] == client["key"] and o["accepted"]]
        return client, server

    def transfers(self, op, target):
        return [e for e in self.find(type="exit", op=op, object=target) if e["value"] > 0]

    def ranges(self, op, target):
        """(position, bytes) of each transfer, all of which must be sure of their position."""
        transfers = self.transfers(op, target)
        assert not [e for e in transfers if "unsure" in e["flags"]]
        return [(e["position"], e["value"]) for e in transfers]


class Recorder:
    """`stitch record`, from when it says that it is tracing. The trace is in `trace` afterwards."""

    def __init__(self, path, *flags, wrapper=()):
        self.path = path
        command = [*wrapper, STITCH, "record", "--output", path, *flags]
        self.process = subprocess.Popen(list(map(str, command)), stderr=subprocess.PIPE, text=True)
        self.log = self.process.stderr.readline()
        assert "tracing as host" in self.log, self.log + self.process.stderr.read()

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        self.process.send_signal(signal.SIGCONT)
        self.process.terminate()
        self.finish(check=not failure)

    def freeze(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)

    def await_text(self, text, *flags):
        """Waits until the dump of what has been written so far holds this."""
        dump = [STITCH, "dump", *flags, self.path]
        wait_until(lambda: text.encode() in subprocess.run(dump, capture_output=True).stdout, text)

    def finish(self, check=True):
        self.log += self.process.communicate(timeout=60)[1]
        if check:
            assert self.process.returncode == 0, self.log
            self.trace = Trace(self.path)
            return self.trace


def family_of(pid):
    """A collector and its deputies, which come and go."""
    children = subprocess.getoutput(f"cat /proc/{pid}/task/*/children 2>/dev/null").split()
    return [pid, *(member for child in children for member in family_of(int(child)))]


class Task(threading.Thread):
    """Runs a function on a thread of its own."""

    def __init__(self, function, *arguments):
        super().__init__(daemon=True)
        self._call = lambda: function(*arguments)
        self._outcome = Future()
        self.start()

    def run(self):
        try:
            self._outcome.set_result(self._call())
        except BaseException as error:
            self._outcome.set_exception(error)

    def result(self):
        self.join(60)
        return self._outcome.result(0)


def compile_workload(folder, *flags):
    source, program = Path(__file__).with_name("workload.c"), folder / "workload"
    subprocess.run(["clang-19", "-O2", "-pthread", *flags, source, "-o", program], check=True)
    return program


def needs(tracepoint):
    if f"without  tracepoint {tracepoint}" in subprocess.getoutput(f"{STITCH} doctor"):
        pytest.skip(f"this kernel has no {tracepoint}")


def in_child(function):
    """Runs a function in a forked process, and returns its pid."""
    pid = os.fork()
    if pid == 0:
        try:
            function()
            os._exit(0)
        finally:
            os._exit(1)
    return pid


def reap(*pids):
    assert [os.waitpid(pid, 0)[1] for pid in pids] == [0] * len(pids)


def in_new_network(function):
    """Runs a function on a thread with a network namespace of its own."""

    def run():
        assert LIBC.unshare(CLONE_NEWNET) == 0
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return function()

    return Task(run).result()


def wait_blocked(tid, syscall, argument=None):
    """Waits until a thread sleeps in a system call, whose first argument may be given."""
    wanted = f"{own_number(syscall)} " + ("" if argument is None else f"{argument:#x} ")

    def blocked():
        with open(f"/proc/{tid}/syscall") as state:
            return state.read().startswith(wanted)

    wait_until(blocked, f"thread {tid} to block")


def futex(address, operation, value, timeout=None):
    return LIBC.syscall(own_number(SYS_FUTEX), ctypes.c_void_p(address), operation, value, timeout)
