"""Probes in Go programs: where they go, what they report, and that they do no harm."""

import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until
from lab.suite.middle import build_go

SOURCE = Path(__file__).with_name("goroutines")
BREAKPOINT = 0xCC
RUN, START, TIMER, LOCK_WAIT, UNLOCK, PAUSE = 0, 1, 4, 5, 6, 12


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    return build_go(SOURCE, tmp_path_factory.mktemp("go") / "busy")


@contextmanager
def running(program, mode="churn"):
    """It must end well, which it does not after a wrong sum."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([program, mode], text=True, **pipes) as process:
        rounds(process)
        yield process
    assert process.returncode == 0


def rounds(process):
    print(file=process.stdin, flush=True)
    return int(process.stdout.readline())


def goes_on(process, more=50):
    goal = rounds(process) + more
    wait_until(lambda: rounds(process) > goal, "the program to go on", 20)


def breakpoints(process):
    """How many bytes of its code differ from the file's, all of which must be breakpoints."""
    proc = Path(f"/proc/{process.pid}")
    code = next(line.split() for line in (proc / "maps").open() if " r-xp " in line)
    begin, end = (int(address, 16) for address in code[0].split("-"))
    with (proc / "mem").open("rb") as memory, (proc / "exe").open("rb") as file:
        memory.seek(begin)
        file.seek(int(code[2], 16))
        changed = [a for a, b in zip(memory.read(end - begin), file.read(end - begin)) if a != b]
    assert set(changed) <= {BREAKPOINT}
    return len(changed)


def next_line(recorder):
    return recorder.process.stderr.readline()


def steps(trace, step):
    return [event for event in trace.find(type="task") if event.get("bits", 0) == step]


@pytest.mark.parametrize("build", [("debian",), ("current", "-buildmode=pie")])
def test_steps_and_the_holders_function_are_found_in_a_stripped_program(record, tmp_path, build):
    with running(build_go(SOURCE, tmp_path / "busy", *build)) as process:
        with record("--pid", process.pid) as recorder:
            assert "following the goroutines of busy" in next_line(recorder)
            goes_on(process, 100)
    trace = recorder.trace
    started, ran = ({event["value"] for event in steps(trace, step)} for step in (START, RUN))
    assert len(started) >= 400 and len(started - ran) <= 8
    assert steps(trace, PAUSE)
    sleeps = [event["object"]["label"] for event in steps(trace, TIMER)]
    assert sum(label.startswith("~time.Sleep\nmain.addUnderLock\n") for label in sleeps) >= 400
    locks = {event["object"]["label"] for event in steps(trace, LOCK_WAIT)}
    assert locks == {"in main.addUnderLock"}
    # The garbage collector may stop a waiter as it parks, and wake it from the runtime's frames.
    holders = [event["object"]["label"].split("\n")[0] for event in steps(trace, UNLOCK)]
    assert set(holders) <= {"main.addUnderLock", ""} and holders.count("main.addUnderLock") > 100


def test_only_the_traced_process_is_touched_and_nothing_harms_it(record, program):
    with running(program) as traced, running(program) as other:
        for _ in range(2):
            recorder = record("--pid", traced.pid)
            assert "following" in next_line(recorder)
            assert breakpoints(traced) > 0 and breakpoints(other) == 0
            recorder.freeze()
            goes_on(traced, 200)
            recorder.process.kill()
            recorder.process.wait()
            wait_until(lambda: breakpoints(traced) == 0, "the probes to go", 20)
            goes_on(traced)


def test_a_program_that_is_written_anew_in_place_gets_its_own_probes(record, program, tmp_path):
    """As when a service is stopped, copied over and started again."""
    service = tmp_path / "service"
    (tmp_path / "main.go").write_bytes((SOURCE / "main.go").read_bytes())
    (tmp_path / "more.go").write_text('package main\nimport _ "net/http/pprof"')
    versions = program, build_go(tmp_path, tmp_path / "next")
    script = f'for v in "$@"; do cp $v {service}; head -1 | {service} churn; echo $?; done'
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(
        ["sh", "-c", f"read go; {script}", "sh", *versions * 2], **pipes
    ) as shell:
        with record("--pid", shell.pid) as recorder:
            shell.stdin.write(b"\n")
            for _ in range(4):
                shell.stdin.flush()
                assert "following the goroutines of service" in next_line(recorder)
                time.sleep(0.2)
                shell.stdin.write(b"\n")
                shell.stdin.flush()
                assert shell.stdout.readline().strip().isdigit()
                assert shell.stdout.readline() == b"0\n"
    assert len({event["thread"]["pid"] for event in steps(recorder.trace, START)}) == 4


def test_kernel_only_places_no_probe(record, program):
    with running(program) as process, record("--kernel-only", "--pid", process.pid) as recorder:
        goes_on(process, 500)
        assert breakpoints(process) == 0
    assert not recorder.trace.find(type="task")


def test_an_unknown_runtime_gets_no_probe_and_is_reported(record, program, tmp_path):
    renamed = tmp_path / "future"
    renamed.write_bytes(program.read_bytes().replace(b"runtime.runqput\0", b"runtime.enqueue\0"))
    renamed.chmod(0o755)
    with running(renamed) as process, record("--pid", process.pid) as recorder:
        assert "links are inferred: its scheduler is of an unknown version" in next_line(recorder)
        assert breakpoints(process) == 0


def test_a_program_that_only_switches_loses_its_probes(record, program):
    with running(program, "spin") as process:
        recorder = record("--pid", process.pid)
        assert "following" in next_line(recorder)
        wait_until(lambda: "has no probes" in next_line(recorder), "the probes to be taken away")
        wait_until(lambda: breakpoints(process) == 0, "the probes to go", 20)
        goes_on(process)


def test_the_collectors_own_capabilities_are_enough(program, tmp_path):
    release = tuple(map(int, subprocess.getoutput("uname -r").split(".")[:2]))
    rights = "-all,+bpf,+perfmon,+sys_ptrace" + ",+sys_admin" * (release < (6, 10))
    with running(program) as process:
        confined = "setpriv", f"--bounding-set={rights}", STITCH, "record"
        flags = f"--output={tmp_path}/a.stitch", f"--pid={process.pid}"
        with subprocess.Popen([*confined, *flags], stderr=subprocess.PIPE, text=True) as recorder:
            lines = [recorder.stderr.readline() for _ in range(2)]
            recorder.terminate()
    assert "following" in lines[1]
