"""Three etcd members that began without certificates are simply started with them.

They must serve, or end with a reason. CONTROL=1: they began with them.
"""

import time

from tests.live.support.script import CONTROL, STITCH, need, run, spawn, stop, until, verdict

MEMBERS = [f"127.0.0.1:{port}" for port in (22100, 22102, 22104)]


def start(tls, *flags):
    shared = f"--members={','.join(MEMBERS)}", *["--certs=certs/etcd"] * tls, *flags
    return [
        spawn([STITCH, "etcd", f"--data=etcd{i}", f"--listen={address}", *shared], f"etcd{i}")
        for i, address in enumerate(MEMBERS)
    ]


def serves(tls):
    files = "--cacert=certs/etcd/ca.pem", "--cert=certs/etcd/cert.pem", "--key=certs/etcd/key.pem"
    url = f"--endpoints={'https' if tls else 'http'}://{MEMBERS[0]}"
    return run("etcdctl", url, *files * tls, "put", "key", "1").returncode == 0


need(not run(STITCH, "certs", "--output=certs", "--etcd-hosts=127.0.0.1").returncode, "no certs")
members = start(CONTROL, "--bootstrap")
until(lambda: serves(CONTROL), 60, "a majority")
stop(members)
time.sleep(1)
members = start(True)
time.sleep(15)
served, ended = serves(True), sum(member.poll() is not None for member in members)
verdict(served or ended, f"they serve: {served}; {ended} of 3 have ended")
