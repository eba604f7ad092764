"""Hops wait on a stitcher of 64 MB whose folder is a tmpfs, where an overflow would be memory too.

It must keep to its --memory, run on, say why it waits, and have lost nothing when it is given more.
"""

import os

from tests.live.support.crowded import MEMORY_MB, outgrow
from tests.live.support.script import need, run, verdict

os.mkdir("node0")
need(run("mount", "-t", "tmpfs", "none", "node0").returncode == 0, "no tmpfs")
seen = outgrow(disk_mb=1024)
verdict(seen.memory <= MEMORY_MB << 20 and seen.recovered, seen)
