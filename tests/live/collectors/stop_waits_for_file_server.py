"""The file server under a traced program hangs, and the collector is told to stop.

CONTROL=1: the file server goes on.
"""

import os
import signal
import subprocess
import time
from contextlib import suppress

from tests.live.support.script import CONTROL, STITCH, kill, run, spawn, until, verdict, write

# It is sampled at ever new instructions, whose names must be read from its file.
RESTLESS = """#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  mlockall(MCL_CURRENT);
  for (;; getppid()) __asm__ volatile(".rept 50000; pause; .endr");
}"""

os.mkdir("files")
os.mkdir("mount")
run("gcc", "-g", "-o", "files/restless", write("restless.c", RESTLESS)).check_returncode()
server = spawn(["bindfs", "-f", "-o", "direct_io", "files", "mount"], "server")
until(lambda: os.path.exists("mount/restless"), 20, "the mount")
program = spawn(["mount/restless"], "program")
job = spawn([STITCH, "record", "--output=a", "--ring-size=256K", f"--pid={program.pid}"], "job")
until(lambda: 'label="main' in run(STITCH, "dump", "--no-events", "a").stdout, 40, "a name")
if not CONTROL:
    server.send_signal(signal.SIGSTOP)
time.sleep(2)
job.terminate()
with suppress(subprocess.TimeoutExpired):
    job.wait(15)
ended = job.poll() is not None
kill(server)
verdict(ended, f"the collector {'has ended' if ended else 'still runs 15 s later'}")
