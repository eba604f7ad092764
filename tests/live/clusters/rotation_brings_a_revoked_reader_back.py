"""A reader is revoked between the first and the second step of a replacement of certificates.

CONTROL=1 revokes it before `stitch certs --replaces` is run.
"""

import shutil
import time

from lab.rig.programs import STITCH
from tests.live.support.operated import CONTROL, Cluster, must, need, run, verdict

must(STITCH, "certs", "--output=certs")
serial = {
    name: run(STITCH, "certs", "--output=certs", f"--reader={name}").stderr.split()[-1]
    for name in ("ada", "bob")
}
cluster = Cluster(certs="certs")
shutil.copytree("certs/reader-bob", "bob")


def revoke(name):
    with open("certs/stitcher/revoked.txt", "a") as file:
        file.write(f"{serial[name]}  # {name}\n")
    time.sleep(3)


def step(number):
    must("cp", "-r", f"next/step-{number}/.", "certs")
    # The authorities' certificates are public.
    shutil.copy("certs/reader/ca.pem", "bob/ca.pem")
    time.sleep(3)


def bob_reads():
    return run(STITCH, "status", f"--cluster={cluster.addresses}", "--certs=bob").returncode == 0


revoke("ada")
need(bob_reads(), "bob cannot read at first")
if CONTROL:
    revoke("bob")
must(STITCH, "certs", "--output=next", "--replaces=certs")
step(1)
if not CONTROL:
    revoke("bob")
need(not bob_reads(), "bob is not shut out")
step(2)
verdict(not bob_reads(), "bob stays shut out", f"bob reads: {bob_reads()}")
