"""`sudo stitch collect` no longer starts with certificates that an ordinary user has made.

It says that they are no PEM. CONTROL=1: root makes them.
"""

import os
import shutil

from lab.rig.programs import STITCH
from tests.live.support.recorded import (
    CLUSTER,
    CONTROL,
    log_of,
    need,
    run,
    serve,
    spawn,
    until,
    verdict,
)


def as_user():
    os.setgid(1234)
    os.setuid(1234)


shutil.copy(STITCH, "stitch")  # That user may not reach the original.
made = run("./stitch", "certs", "--output=certs", preexec_fn=None if CONTROL else as_user)
need(made.returncode == 0, made.stderr)
serve("--certs=certs/stitcher")  # Root's stitcher reads them.
app = spawn(["sleep", "100"], "app")
words = ["collect", CLUSTER, "--certs=certs/collector", f"--pid={app.pid}", "--spool=spool"]
collector = spawn([STITCH, *words], "collector")
until(
    lambda: "tracing as" in log_of(collector) or collector.poll() is not None, 90, "the collector"
)
verdict("tracing as" in log_of(collector), "it traces", log_of(collector).strip())
