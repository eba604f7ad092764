"""A cold copy is put back with `cp -a`, on a file system that keeps no birth times (ext4 with
128-byte inodes; NFS is alike). A host that came and went after the copy is lost, and `audit`
must say that something is.

CONTROL=1: inodes of 256 bytes.
"""


import os
import shutil
import time

from lab.rig.processes import stop
from lab.rig.programs import output
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, need, verdict
from tests.live.support.upkeep import Host, brief, disk, restart


disk("disk", "1500M", "-I", 256 if CONTROL else 128)
os.symlink("disk/node0", "node0")
os.mkdir("disk/node0")
cluster = Cluster(1, etcds=0)
web, batch = Host(cluster, "web", 8001), Host(cluster, "batch", 8002)


def work(host):
    host.collect().load()
    time.sleep(3)
    host.rest()
    stop(host.collector)
    audit = cluster.settle()
    stop(cluster.node[0])
    return audit


work(web)
output("cp", "-a", "disk/node0", "copy")
restart(cluster)
work(batch)
shutil.rmtree("disk/node0")
output("cp", "-a", "copy", "disk/node0")
restart(cluster)
audit = work(web)
gone = web.events() + batch.events() - audit["acknowledged"]
need(gone > 0, "nothing was lost")
verdict(audit["missing"] or not audit["balanced"], f"{gone} events are gone: {brief(audit)}")
