"""A test host with processes and a network of its own, on which runc runs containers."""

import json
import subprocess
from pathlib import Path

from lab.rig.programs import output
from lab.rig.waiting import wait_until


class Node:
    """Leaving the `with` block ends every container. Each has an address on the node's bridge."""

    def __init__(self, folder):
        self.folder = folder
        self.addresses = {}
        self.containers = {}
        own = "--pid", "--fork", "--kill-child", "--mount-proc", "--net"
        setup = """mount -t tmpfs none /run && ip link set lo up && ip link add br0 type bridge &&
            ip address add 10.9.0.1/24 dev br0 && ip link set br0 up && echo && sleep infinity"""
        self.init = subprocess.Popen(["unshare", *own, "sh", "-c", setup], stdout=subprocess.PIPE)
        assert self.init.stdout.readline()
        pid = Path(f"/proc/{self.init.pid}/task/{self.init.pid}/children").read_text().strip()
        self.enter = ["nsenter", f"--target={pid}", "--pid", "--net", "--mount"]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.containers):
            print(name, "said:", self.log(name)[-1500:])
            self.stop(name)
        self.init.kill()
        self.init.communicate()

    def run(self, *command):
        return output(*self.enter, *command)

    def add_address(self, name, *aliases):
        address = f"10.9.0.{len(self.addresses) + 2}"
        self.addresses[name] = address
        link = f"v{len(self.addresses)}"
        script = f"""ip netns add {name} && ip link add {link} type veth peer eth0 netns {name} &&
            ip link set {link} master br0 up && ip -n {name} link set lo up &&
            ip -n {name} address add {address}/24 dev eth0 && ip -n {name} link set eth0 up"""
        self.run("sh", "-c", script)
        with (self.folder / "hosts").open("a") as hosts:
            print(address, *aliases, name, file=hosts)

    def start(self, name, bundle, arguments, mounts, user=None, capabilities=(), host_pids=False):
        """Runs the image that umoci unpacked into `bundle`. `mounts` maps its paths to ours."""
        if name not in self.addresses:
            self.add_address(name)
        spec = json.loads((bundle / "config.json").read_text())
        spec["root"] = {"path": str(bundle / "rootfs"), "readonly": True}
        process = spec["process"]
        process.update(terminal=False, args=process["args"] + arguments, noNewPrivileges=True)
        process["rlimits"] = []
        if user is not None:
            process["user"] = {"uid": user, "gid": user}
        held = [f"CAP_{capability}" for capability in capabilities]
        process["capabilities"] = dict.fromkeys(("bounding", "effective", "permitted"), held)
        kinds = ["mount", "ipc", "uts"] + ([] if host_pids else ["pid"])
        spec["linux"]["namespaces"] = [{"type": kind} for kind in kinds]
        spec["linux"]["namespaces"].append({"type": "network", "path": f"/run/netns/{name}"})
        for inside, ours in {"/etc/hosts": self.folder / "hosts", **mounts}.items():
            mount = {"destination": inside, "source": str(ours), "options": ["rbind"]}
            spec["mounts"].append(mount)
        own = self.folder / name
        own.mkdir(exist_ok=True)
        (own / "config.json").write_text(json.dumps(spec))
        command = [*self.enter, "runc", "run", f"--bundle={own}", self.id_of(name)]
        with (own / "log").open("a") as log:
            self.containers[name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def id_of(self, name):
        """It names the container's cgroup, which all nodes of this machine share."""
        return f"{name}-{self.init.pid}"

    def log(self, name):
        return (self.folder / name / "log").read_text()

    def stop(self, name):
        subprocess.run([*self.enter, "runc", "delete", "--force", self.id_of(name)])
        self.containers.pop(name).wait(60)

    def ask(self, name, *arguments):
        """A command's JSON answer from inside a container, or None if it fails."""
        assert self.containers[name].poll() is None, self.log(name)
        command = [*self.enter, "runc", "exec", self.id_of(name), "stitch", *arguments, "--json"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        return json.loads(result.stdout) if result.returncode == 0 else None


SHOP = """
import os, socket, sys, time
role = sys.argv[1]
def call(host):
    with socket.create_connection((host, 8000 if host == "front" else 8001)) as server:
        server.sendall(b"ask")
        server.recv(9)
while role == "user":
    try:
        call("front")
    except OSError:
        pass
    time.sleep(0.005)
listener = socket.create_server(("", 8000 if role == "front" else 8001))
while True:
    with listener.accept()[0] as client:
        client.recv(9)
        if role == "front":
            call("store")
        elif os.path.exists("/shop/slow"):
            time.sleep(0.03)
        client.sendall(b"done")
"""
SHOP_TIERS = ["--tier-rule=front=port:8000", "--tier-rule=store=port:8001"]


def find_the_slow_container(node, bundle, ask):
    """Starts three containers, slows the last, and returns the verdict that `ask` then gives."""
    shop = node.folder / "shop"
    (shop / "rootfs").mkdir(parents=True)
    (shop / "shop.py").write_text(SHOP)
    spec = json.loads((bundle / "config.json").read_text())
    spec["process"]["args"] = ["/usr/bin/python3", "/shop/shop.py"]
    (shop / "config.json").write_text(json.dumps(spec))
    mounts = {"/shop": shop} | {path: Path(path) for path in ("/usr", "/lib", "/lib64")}
    for role in "store", "front", "user":
        node.start(role, shop, [role], mounts)
        listening = ["ip", "netns", "exec", role, "ss", "-Hltn"]
        wait_until(lambda: role == "user" or node.run(*listening), f"{role} to listen", 60)

    def calm_requests():
        return ((ask("why", "--entry=front") or {}).get("baseline") or {}).get("requests", 0)

    wait_until(lambda: calm_requests() > 200, "calm requests", 90)
    (shop / "slow").touch()

    def verdict():
        why = ask("why", "--entry=front")
        return why and why["causes"] and why["rise_ns"] > 20e6 and why

    return wait_until(verdict, "a verdict", 90)
