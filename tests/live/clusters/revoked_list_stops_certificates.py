"""The output of the manual's `openssl x509 -serial` command is appended to revoked.txt.

Then the certificates are replaced in the three steps, and a stitcher is restarted.
CONTROL=1 appends the number without `serial=`.
"""

import shutil
import time
from pathlib import Path

from lab.rig.programs import STITCH
from tests.live.support.operated import CONTROL, Cluster, log, must, run, verdict

must(STITCH, "certs", "--output=certs")
shutil.copytree("certs", "old")
cluster = Cluster(nodes=1, etcds=0, certs="certs")
line = must("openssl", "x509", "-serial", "-noout", "-in", "certs/collector/cert.pem")
Path("certs/stitcher/revoked.txt").write_text(line.removeprefix("serial=") if CONTROL else line)
must(STITCH, "certs", "--output=next", "--replaces=old")
for number in 1, 2, 3:
    must("cp", "-r", f"next/step-{number}/.", "certs")
    time.sleep(3)


def reads(folder):
    place = f"--cluster={cluster.addresses}"
    return run(STITCH, "status", place, f"--certs={folder}").returncode == 0


old, new = reads("old/reader"), reads("certs/reader")
cluster.node[0].stop()
cluster.start(0)
time.sleep(3)
starts = cluster.node[0].alive()
log(cluster.node[0].text()[-600:])
verdict(
    new and not old and starts,
    "only the new reader is let in, and the stitcher restarts",
    f"old reader {old}, new reader {new}, restarts {starts}",
)
