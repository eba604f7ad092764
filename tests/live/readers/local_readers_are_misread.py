"""`local-readers = []` leaves the group sudo in, and `"wheel, bob"` leaves bob out. Neither is an
error. CONTROL=1 writes `""` and `"wheel,bob"`. The users exist only in this mount namespace.
"""

import grp
import shutil
from pathlib import Path

from lab.rig.programs import STITCH
from tests.live.support.operated import CONTROL, Process, must, need, run, until, verdict

sudo = grp.getgrnam("sudo").gr_gid
users = f"ada:x:4001:{sudo}::/:/bin/sh\nbob:x:4002:4002::/:/bin/sh\n"
Path("passwd").write_text(Path("/etc/passwd").read_text() + users)
must("mount", "--bind", "passwd", "/etc/passwd")
shutil.copy(STITCH, "stitch")


def reads(value, user):
    Path("stitch.toml").write_text(f"[serve]\nlocal-readers = {value}\n")
    node = Process("node", STITCH, "serve", "--data=data", "--config=stitch.toml")
    ask = "./stitch", "status", "--cluster=127.0.0.1:7400"
    until(20, "the stitcher", lambda: run(*ask).returncode == 0)
    may = run(*ask, user=user, group=user).returncode == 0
    need("bob" in Path("/etc/passwd").read_text(), "the users are gone")
    node.stop()
    return may


ada = reads('""' if CONTROL else "[]", 4001)
bob = reads('"wheel,bob"' if CONTROL else '"wheel, bob"', 4002)
verdict(bob and not ada, "bob reads, and ada does not", f"bob {bob}, ada {ada}")
