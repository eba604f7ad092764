"""A stitcher that the package's unit runs is drained, and its folder is deleted when `drain` says
`drained`.

CONTROL=1: it is deleted 8 s later.
"""


import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, need, until, verdict
from tests.live.support.units import Machine
from tests.live.support.upkeep import status_of


class Open(Cluster):
    """The unit's stitcher belongs to another user."""

    def start_etcd(self, i, *flags):
        super().start_etcd(i, *flags, "--insecure")


def members():
    status = until(lambda: status_of(cluster), 20, "a status")
    return [(node["address"], node["live"]) for node in status["nodes"]]


cluster = Open(3, flags=["--insecure"])
with Machine() as machine:
    Path("root/etc/stitch/stitch.toml").write_text(
        f'[serve]\nlisten = "127.0.0.1:7403"\nhttp = "127.0.0.1:7503"\n'
        f'etcd = "{cluster.members}"\ninsecure = true\n'
    )
    machine.sh("systemctl start stitch-serve")

    until(lambda: len(members()) == 4, 30, "the fourth")
    time.sleep(3)
    need("drained" in (done := cluster.cli("drain", "127.0.0.1:7403")).stdout, done.stderr)
    if CONTROL:
        time.sleep(8)
    machine.sh("rm -r /var/lib/stitch")
    time.sleep(10)
    machine.show("cat /log/serve")
    left = members()
verdict(len(left) == 3, left)
