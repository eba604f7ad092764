"""Two machines have enrolled. The second sends events as the first.

CONTROL=1: the second has a reader's certificate.
"""

import subprocess
from pathlib import Path

from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet
from tests.live.support.script import CONTROL, STITCH, need, verdict

subprocess.run([STITCH, "certs", "--output=certs"], check=True)
certs = Path("certs").resolve()
# Every fleet has the same hosts' names.
for name, start in ("first", 1767225600), ("second", 1767225700):
    Fleet(hosts=3, seconds=2, seed=start, rate=3000, start=start).record(Path(name))
HOST = min(Path("first").glob("*.stitch")).stem


def refusal(name: str, role: str) -> str:
    cluster.client_flags = [f"--certs={certs}/{role}"]
    try:
        cluster.run("replay", "--speed=max", f"{name}/{HOST}.stitch")
    except RuntimeError as error:
        return str(error).strip()
    return ""


with Cluster(Path("cluster").resolve(), 1, [f"--tls={certs}"]) as cluster:
    for host in HOST, "other":
        cluster.run("enrol", f"--certs={certs}/enrol", f"--host={host}", f"--output={certs}/{host}")
    need(not refusal("first", HOST), "the first machine was refused")
    told = refusal("second", "reader" if CONTROL else "other")
verdict("may not" in told, told or "events under another machine's name were taken")
