"""A script that is run again and again calls a route that is in its own code, once in each run.

After the first few runs the call must have its name, as it does in 0.6.0.

CONTROL=1: one process makes all the calls.
"""

import re
import sys

from tests.live.support.readers import APP
from tests.live.support.script import CONTROL, STITCH, listening, need, run, spawn, until
from tests.live.support.script import verdict, write

write(
    "job.py",
    r"""import socket, sys, time
for _ in range(int(sys.argv[1])):
    time.sleep(0.2)
    with socket.create_connection(("127.0.0.1", 8001)) as link:
        link.send(b"GET /kestrel/quote HTTP/1.1\r\nHost: a\r\n\r\n")
        link.recv(999)
    time.sleep(0.3)
""",
)
spawn([sys.executable, APP, "8001"], "app")
until(lambda: listening(8001), 60, "the server")
job = f"{sys.executable} job.py"
runs = f"{job} 30" if CONTROL else f"for _ in $(seq 30); do {job} 1; done"
spawn([STITCH, "record", "--output=r.stitch", "--", "sh", "-c", runs], "record").wait(120)
dump = run(STITCH, "dump", "r.stitch").stdout
names = set(re.findall(r'label="(GET [^"]*quote[^"]*)"', dump))
need(names, "no call was recorded")
verdict("GET /kestrel/quote" in names, f"the names that left the host: {names}")
