"""A lone stitcher is started on a folder of 0.2.0, whose file system is full.

CONTROL=1: the file system is not filled.
"""

import os
import shutil
import tarfile
from contextlib import suppress

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, ROOT, need, run, verdict

os.mkdir("node0")
need(run("mount", "-t", "tmpfs", "-o", "size=200M", "none", "node0").returncode == 0, "no tmpfs")
with tarfile.open(ROOT / "tests/stored/0.2.0.tar.xz") as archive:
    archive.extractall("old")
shutil.copytree("old/cluster/node-0", "node0", dirs_exist_ok=True)
with open("node0/other", "wb", buffering=0) as other, suppress(OSError):
    while not CONTROL:
        other.write(bytes(1 << 20))
try:
    Cluster(1, etcds=0, disk="100M", flags=["--keep-graphs=36500d", "--keep-summaries=36500d"])
except TimeoutError:
    with open("node0.log") as log:
        need("No space left" in log.read(), "it did not start for another reason")
    verdict(False, "it is not ready after 60 s, for lack of space")
verdict(True, "it is ready")
