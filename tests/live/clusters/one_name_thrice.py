"""Three machines from one image have one name, and their stitchers listen on a wildcard. The first
runs alone, the others start together, and then one has its disk replaced.

CONTROL=1: each has a name of its own.
"""

import json
import shutil
from contextlib import ExitStack
from pathlib import Path

from lab.rig.fleet import Fleet
from lab.rig.namespaces import keep_mounts_private
from lab.rig.processes import Daemon
from lab.rig.programs import output, run
from lab.rig.waiting import wait_until
from tests.live.support.script import CONTROL, STITCH, verdict

ETCD = "10.8.0.9:2379"
NAMES = {f"10.8.0.{n}": f"machine-{n}" if CONTROL else "debian" for n in (1, 2, 3)}
WANTED = sorted(f"{name if CONTROL else ip}:7400" for ip, name in NAMES.items())


def ask(*question: str) -> dict:
    done = run(STITCH, *question, "--json", "--insecure", "--cluster=10.8.0.1:7400,10.8.0.2:7400")
    return dict(json.loads(done.stdout or "{}"))


def whole() -> bool:
    status = ask("status")
    members = sorted(node["address"] * node["live"] for node in status.get("nodes", []))
    return members == WANTED and not status["repairing"]


def machine(ip: str, name: str) -> Daemon:
    wiring = f"""ip netns add {ip}; ip link add {ip} up master lan type veth peer eth netns {ip}
        ip -n {ip} address add {ip}/24 dev eth
        ip -n {ip} link set eth up; ip -n {ip} link set lo up"""
    output("sh", "-ec", wiring)
    serve = f"{STITCH} serve --data={ip} --listen=0.0.0.0:7400 --etcd={ETCD} --insecure"
    inside = f"nsenter --net=/run/netns/{ip} unshare --uts sh -c".split()
    return Daemon(Path(ip), [*inside, f"hostname {name}; exec {serve}"])


keep_mounts_private()
Path("hosts").write_text("".join(f"{ip} {name}\n" for ip, name in NAMES.items()))
output("sh", "-ec", "mount -t tmpfs none /run; mount --bind hosts /etc/hosts")
output("sh", "-ec", "ip link add lan up type bridge; ip address add 10.8.0.9/24 dev lan")
first, second, third = (machine(*each) for each in NAMES.items())
flags = f"etcd --data=etcd --listen={ETCD} --members={ETCD} --bootstrap --insecure"
etcd = Daemon(Path("etcd"), [str(STITCH), *flags.split()], start_new_session=True)
Fleet(hosts=3, seconds=2, seed=1, rate=3000).record(Path("fleet"))

with ExitStack() as stack:
    for daemon in etcd, first, second, third:
        stack.callback(daemon.kill)
    etcd.start()
    first.start()
    wait_until(lambda: "ready at" in first.log.read_text(), "the first stitcher")
    second.start()
    third.start()
    try:
        wait_until(whole, "three stitchers", 40)
        ask("replay", "--speed=max", "fleet")
        sent = ask("audit")["acknowledged"]
        third.kill()
        shutil.rmtree(third.data)
        third.log.unlink()
        third.start()
        wait_until(lambda: "ready at" in third.log.read_text() and whole(), "the new disk", 40)
    except TimeoutError as error:
        verdict(False, f"{error}: {[node['address'] for node in ask('status').get('nodes', [])]}")
    audit = ask("audit")
verdict(0 < sent == audit["acknowledged"] and audit["balanced"], f"three stitchers keep {sent}")
