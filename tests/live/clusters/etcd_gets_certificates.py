"""Three etcd members that began without certificates are given them, as docs/security.md says.

All must then serve. CONTROL=1: they began with them.
"""

import time

from tests.live.support.script import CONTROL, STITCH, need, run, spawn, stop, until, verdict

MEMBERS = [f"127.0.0.1:{port}" for port in (22100, 22102, 22104)]


def command(index, tls):
    place = f"--data=etcd{index}", f"--listen={MEMBERS[index]}", f"--members={','.join(MEMBERS)}"
    return [STITCH, "etcd", *place, *["--certs=certs/etcd"] * tls]


def serves(index, tls):
    files = [
        f"--{flag}=certs/etcd/{name}.pem"
        for flag, name in (("cacert", "ca"), ("cert", "cert"), ("key", "key"))
    ]
    url = f"--endpoints={'https' if tls else 'http'}://{MEMBERS[index]}"
    return run("etcdctl", url, *files * tls, "put", "key", "1").returncode == 0


need(not run(STITCH, "certs", "--output=certs", "--etcd-hosts=127.0.0.1").returncode, "no certs")
members = [spawn([*command(i, CONTROL), "--bootstrap"], f"plain{i}") for i in range(3)]
until(lambda: all(serves(i, CONTROL) for i in range(3)), 60, "a majority")
stop(members)
time.sleep(1)
need(not run(*command(0, True), "--recover").returncode, "no recovery")
for index in range(3):
    member = spawn(command(index, True), f"tls{index}")
    until(lambda: member.poll() or serves(index, True), 90, "an outcome")
serving = sum(serves(index, True) for index in range(3))
verdict(serving == 3, f"{serving} of 3 members serve with TLS")
