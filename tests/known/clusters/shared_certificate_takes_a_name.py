"""Two machines have the collectors' certificate. The second sends events as the first one's hosts.

CONTROL=1: the second has a reader's certificate.
"""

import subprocess
from pathlib import Path

from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet
from tests.live.support.script import CONTROL, STITCH, need, verdict

subprocess.run([STITCH, "certs", "--output=certs"], check=True)
certs = Path("certs").resolve()


def send(name, role, start):
    """Whether a fleet's recordings are taken. Every fleet has the same hosts' names."""
    Fleet(hosts=3, seconds=2, seed=start, rate=3000, start=start).record(Path(name))
    cluster.client_flags = [f"--certs={certs}/{role}"]
    try:
        return cluster.run("replay", "--speed=max", name) is not None
    except RuntimeError:
        return False


with Cluster(Path("cluster").resolve(), 1, [f"--tls={certs}"]) as cluster:
    need(send("first", "collector", 1767225600), "the first machine was refused")
    taken = send("second", "reader" if CONTROL else "collector", 1767225700)
verdict(not taken, f"events under another machine's host names were taken: {taken}")
