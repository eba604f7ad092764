"""Two machines share the name web. One's collector is stopped cleanly, and stays stopped.

An answer for `--host=web` must say that it has had no collector since then.

CONTROL=1: the machines have different names.
"""

import sys
import time
import uuid
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.readers import APP, Load
from tests.live.support.script import CONTROL, STITCH, err, listening, need, spawn, until
from tests.live.support.script import verdict

cluster = Cluster(1, etcds=0)
apps = {port: spawn([sys.executable, APP, str(port)], f"app-{port}") for port in (8001, 8002, 8003)}
until(lambda: all(map(listening, apps)), 60, "the servers")


def collect(name, port, firmware=True):
    """Each port stands for a machine, with its own boot id, and a firmware id or none."""
    machine = Path(f"machine-{port}").resolve()
    if not machine.exists():
        (machine / "class/dmi/id").mkdir(parents=True)
        (machine / "boot_id").write_text(f"{uuid.uuid4()}\n")
        if firmware:
            (machine / "class/dmi/id/product_uuid").write_text(f"{uuid.uuid4()}\n")
    binds = (
        'mount --bind "$0/boot_id" /proc/sys/kernel/random/boot_id && '
        'mount --bind "$0/class" /sys/class && exec "$@"'
    )
    words = [STITCH, "collect", f"--cluster={cluster.addrs}", f"--spool=spool-{port}"]
    words += [f"--host={name}", f"--tier=t{port}", f"--pid={apps[port].pid}", "--ring-size=512K"]
    process = spawn(["unshare", "--mount", "sh", "-c", binds, machine, *words], f"c{time.time()}")
    until(lambda: "tracing as" in err(process), 90, "the collector")
    return process


def stop(process):
    process.terminate()
    need(process.wait(60) == 0, "the collector did not stop cleanly")


def note_of(begin, end):
    words = f"--range={begin:.3f}..{end:.3f}", "--host=web"
    done = cluster.cli("requests", *words)
    need(done.returncode == 0, done.stderr)
    return done.stderr.strip()


Load(list(apps), ["/orders"], 30, 300, threads=3)
collect("other", 8003)
web = collect("web", 8001)
collect("web-2" if CONTROL else "web", 8002)
time.sleep(5)
stop(web)
begin = time.time() + 2
time.sleep(12)
end = time.time()
cluster.late()
note = note_of(begin, end)
verdict("no collector" in note, f"the note for a time in which one web served untraced: {note!r}")
