"""The packaged collector starts at boot, while /etc/resolv.conf is a link to a file under /run that
the network's manager has yet to write. Once that is there, it must find its cluster by name.

CONTROL=1: the file is there before the collector starts.
"""

import os
import socket
import threading
import time
from pathlib import Path

from tests.live.support.cluster import RPC_PORT, Cluster
from tests.live.support.script import CONTROL, log, need, verdict
from tests.live.support.units import Machine
from tests.live.support.upkeep import status_of, within

LEASE = "mkdir -p /run/resolvconf && echo nameserver 127.0.0.53 > /run/resolvconf/resolv.conf"
LOOPBACK = bytes.fromhex("c00c 0001 0001 00000001 0004 7f000001")


def name_server():
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.53", 53))
        while True:
            query, client = server.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            is_a = question[-3] == 1
            head = query[:2] + bytes([0x81, 0x80, 0, 1, 0, is_a, 0, 0, 0, 0])
            server.sendto(head + question + LOOPBACK * is_a, client)


def arrives(seconds):
    return bool(within(seconds, lambda: status_of(cluster).get("hosts")))


threading.Thread(target=name_server, daemon=True).start()
cluster = Cluster(1, etcds=0, flags=["--insecure"])
with Machine() as machine:
    Path("root/etc/nsswitch.conf").write_text("hosts: files dns\n")
    os.symlink("../run/resolvconf/resolv.conf", "root/etc/resolv.conf")
    Path("root/etc/stitch/stitch.toml").write_text(
        f'cluster = "a.test:{RPC_PORT}"\ninsecure = true\n[collect]\nring-size = "256K"\n'
    )
    machine.sh(LEASE if CONTROL else "true")
    need(machine.sh("systemctl start stitch-collect").returncode == 0, "no collector")
    time.sleep(2)
    machine.sh(LEASE)
    need(machine.sh("stitch status").returncode == 0, "others cannot find the cluster either")
    arrived = arrives(60)
    machine.show("systemctl is-active stitch-collect; cat /log/collect")
    if not arrived:
        machine.sh("systemctl restart stitch-collect")
        log("after a restart it arrives:", arrives(20))
verdict(arrived, f"the host reaches the cluster within a minute: {arrived}")
