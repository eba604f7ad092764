"""A runaway log keeps the disk of a packaged member of etcd full for ten seconds, and the member is
restarted in that time. Once there is room again, its unit must bring it back.

CONTROL=1: the disk does not fill.
"""

from pathlib import Path

from tests.live.support.cluster import ETCD_PORT, Cluster
from tests.live.support.script import CONTROL, kill, need, verdict
from tests.live.support.units import Machine
from tests.live.support.upkeep import within


class Open(Cluster):
    """The unit's member belongs to another user."""

    def start_etcd(self, i, *flags):
        super().start_etcd(i, *flags, "--insecure")


ADDRESS = f"127.0.0.1:{ETCD_PORT + 4}"
STATE = "systemctl show -p ActiveState,ExecMainStatus,NRestarts stitch-etcd"


def serves():
    return machine.sh(f"etcdctl --endpoints {ADDRESS} --command-timeout 1s get x").returncode == 0


cluster = Open(3, etcds=3, flags=["--insecure"])
kill(cluster.etcd[2])
with Machine() as machine:
    Path("root/etc/stitch/stitch.toml").write_text(
        f'[etcd]\nlisten = "{ADDRESS}"\nmembers = "{cluster.members}"\ninsecure = true\n'
    )
    machine.sh("mount -t tmpfs -o size=300M,mode=755 disk /var/lib; systemctl start stitch-etcd")
    need(within(30, serves), "the member does not start")
    log = "true" if CONTROL else "while :; do cat /dev/zero >> /var/lib/log; done"
    machine.sh(
        f"""timeout 10 sh -c '{log}' 2> /dev/null &
        sleep 2; systemctl restart stitch-etcd; wait; rm -f /var/lib/log"""
    )
    back = within(30, serves)
    machine.show("grep ^panic /log/etcd")
    state = machine.sh(STATE).stdout.split()
verdict(back, f"the member serves 30 s after the room is back: {back}; {state}")
