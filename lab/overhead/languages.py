"""What naming functions costs: one busy thread of each runtime, 60 different calls deep.

Give an older build too, to compare. The kernel's time includes its samples of untraced tasks.
"""

import argparse
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from statistics import median

from lab.overhead.programs import count_runs, counts
from lab.overhead.tracers import cpu_ns, family, threads
from lab.rig.programs import STITCH

DEPTH, SETTLING, SECONDS, ROUNDS = 60, 5, 2, 5
# The command, then the file with a hole for its functions, and the function that calls the next.
PROGRAMS = {
    "java Deep.java": (
        "public class Deep { static volatile long x; public static void main(String[] a) "
        "{ for (;;) f0(); } %s static void f60() { for (long i = 0; i < 9999; i++) x = i; } }",
        "static void f%d() { f%d(); x++; }\n",
    ),
    "python3 deep.py": ("%sdef f60():\n while 1: pass\nf0()", "def f%d(): f%d()\n"),
    "node deep.js": ("%sfunction f60() { for (;;); } f0()", "function f%d() { f%d(); }\n"),
}


def measure(collector: str, command: str, folder: str) -> list[float]:
    """As shares of the program's CPU time: the sampler in the kernel, and the thread that reads."""
    with ExitStack() as stack:
        record = [
            os.path.abspath(collector),
            "record",
            "--output=/dev/null",
            "--",
            *command.split(),
        ]
        recorder = stack.enter_context(subprocess.Popen(record, cwd=folder, stderr=subprocess.PIPE))
        stack.callback(recorder.terminate)
        assert recorder.stderr and b"tracing as" in recorder.stderr.readline()
        stack.callback(os.close, count_runs())
        looks = []
        for pause in [SETTLING] + [SECONDS] * ROUNDS:
            time.sleep(pause)
            sampler = counts(recorder.pid)["on_sample_timer"][1]
            reading = sum(
                int((thread / "schedstat").read_text().split()[0])
                for thread in threads(recorder.pid)
                if (thread / "comm").read_text() == "stitch-errands\n"
            )
            program = [pid for pid in family(recorder.pid) if pid != recorder.pid]
            looks.append((sampler, reading, cpu_ns(program)))
    rounds = list(zip(looks, looks[1:]))
    return [median((b[i] - a[i]) / (b[2] - a[2]) for a, b in rounds) for i in (0, 1)]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.overhead.languages", description=__doc__)
    parser.add_argument("collectors", nargs="*", default=[STITCH])
    collectors = parser.parse_args().collectors
    with tempfile.TemporaryDirectory() as folder:
        for command, (whole, step) in PROGRAMS.items():
            functions = "".join(step % (depth, depth + 1) for depth in range(DEPTH))
            Path(folder, command.split()[1]).write_text(whole % functions)
            for collector in collectors:
                kernel, own = measure(collector, command, folder)
                print(f"{command:16} kernel {kernel:.2%}, reader {own:.2%}  {collector}")


if __name__ == "__main__":
    main()
