"""What each of the collector's kernel programs costs under saturated nginx, by the kernel's own
count. The times include two reads of the clock, and leave out the way to the program."""

import argparse
import ctypes
import json
import os
import re
import shlex
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from lab.overhead.slices import replies
from lab.overhead.tracers import cpu_ns, family
from lab.overhead.workloads import nginx
from lab.rig.programs import STITCH

SYS_BPF, BPF_ENABLE_STATS = 321, 32
SETTLING, SECONDS = 7, 3  # Spare hooks come off after five seconds.


def count_runs() -> int:
    """The kernel times all programs until this descriptor is closed."""
    return int(ctypes.CDLL(None).syscall(SYS_BPF, BPF_ENABLE_STATS, bytes(4), 4))


def counts(pid: int) -> dict[str, tuple[int, int]]:
    """The runs and nanoseconds of each program that the process holds."""
    texts = subprocess.getoutput(f"cat /proc/{pid}/fdinfo/*")  # Some may close meanwhile.
    found = {}
    for number in set(re.findall(r"prog_id:\s+(\d+)", texts)):
        shown = subprocess.check_output(["/usr/sbin/bpftool", "-j", "prog", "show", "id", number])
        program = json.loads(shown)
        found[program["name"]] = program.get("run_cnt", 0), program.get("run_time_ns", 0)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.overhead.programs", description=__doc__)
    parser.add_argument("collector", nargs="?", default=STITCH, help="a build, and its flags")
    program, *flags = shlex.split(parser.parse_args().collector)
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        workload = stack.enter_context(nginx(scratch, 60, "/constant", 1))
        record = [program, "record", "--output=/dev/null", f"--pid={workload.root}", *flags]
        collector = stack.enter_context(subprocess.Popen(record, stderr=subprocess.PIPE))
        stack.callback(collector.kill)
        assert collector.stderr and b"tracing as" in collector.stderr.readline()
        load = stack.enter_context(subprocess.Popen(workload.load, stdout=subprocess.DEVNULL))
        stack.callback(load.kill)
        time.sleep(SETTLING)
        servers, earlier = family(workload.root), counts(collector.pid)
        counting = count_runs()
        before = replies(servers), cpu_ns(servers)
        time.sleep(SECONDS)
        requests, cpu = replies(servers) - before[0], cpu_ns(servers) - before[1]
        os.close(counting)
        print(f"nginx: {cpu / requests:.0f} ns a request. Runs are those of the whole machine.")
        for name, totals in sorted(counts(collector.pid).items()):
            runs, nanos = (late - early for early, late in zip(earlier[name], totals))
            if runs:
                print(f"{name:20} {runs / requests:8.3f} runs a request, of {nanos / runs:6.0f} ns")


if __name__ == "__main__":
    main()
