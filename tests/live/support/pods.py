"""The chart's commands, each in a network namespace on a private bridge. /etc/hosts is the DNS."""


import http.client
import json
import ssl
import subprocess
from pathlib import Path

from lab.rig.programs import output
from tests.live.support.script import STITCH, spawn, until
from tests.live.support.upkeep import final_age


ETCD = [f"s-etcd-{i}" for i in range(3)]
STITCHERS = [f"s-stitcher-{i}" for i in range(3)]


def name_of(pod):
    return f"{pod}.{pod[:-2]}.ns.svc"


class Pods:
    def __init__(self):
        Path("hosts").write_text("127.0.0.1 localhost\n")
        Path("nsswitch").write_text("hosts: files\npasswd: files\ngroup: files\n")
        output("mount", "--bind", "hosts", "/etc/hosts")
        output("mount", "--bind", "nsswitch", "/etc/nsswitch.conf")
        output(
            "sh",
            "-ec",
            "ip link add br0 type bridge; ip addr add 10.77.0.1/24 dev br0; ip link set br0 up",
        )
        output(STITCH, "certs", "--output=certs", "--etcd-hosts=" + ",".join(map(name_of, ETCD)))
        Path("token").write_text("0123456789abcdef")
        self.members = ",".join(name_of(pod) + ":2379" for pod in ETCD)
        self.addrs = ",".join(name_of(pod) + ":7400" for pod in STITCHERS)
        self.ip, self.process, self.sandbox, self.made = {}, {}, {}, 0

    def publish(self):
        """The DNS learns the pods' present addresses."""
        lines = [f"10.77.0.{ip} {name_of(pod)}\n" for pod, ip in self.ip.items()]
        with open("hosts", "r+") as file:
            file.write(("127.0.0.1 localhost\n" + "".join(lines)).ljust(2000, "\n"))

    def command(self, pod):
        if "etcd" in pod:
            return [
                STITCH,
                "etcd",
                f"--data={pod}",
                "--certs=certs/etcd",
                f"--listen={name_of(pod)}:2379",
                f"--members={self.members}",
                "--bootstrap-if-new",
            ]
        return [
            STITCH,
            "serve",
            f"--data={pod}",
            "--certs=certs/stitcher",
            "--listen=0.0.0.0:7400",
            f"--advertise={name_of(pod)}:7400",
            f"--etcd={self.members}",
            "--http=0.0.0.0:7500",
            "--token-file=token",
            "--memory=2048M",
            "--disk=18000M",
        ]

    def create(self, pod, ip):
        box = self.sandbox[pod] = subprocess.Popen(["unshare", "--net", "--uts", "sleep", "1d"])
        until(lambda: Path(f"/proc/{box.pid}/comm").read_text() == "sleep\n", 5, "a sandbox")
        self.made += 1
        self.ip[pod] = ip
        peer = "address", f"02:00:00:00:00:{ip:02x}", "netns", box.pid
        output(*f"ip link add v{self.made} type veth peer name eth0".split(), *peer)
        output(*f"ip link set v{self.made} master br0 up".split())
        address = f"ip addr add 10.77.0.{ip}/24 dev eth0; ip link set eth0 up"
        output(*self.inside(pod), "sh", "-ec", f"hostname {pod}; ip link set lo up; {address}")

    def inside(self, pod):
        return ["nsenter", "-t", self.sandbox[pod].pid, "-n", "-u"]

    def start(self, pod):
        self.process[pod] = spawn([*self.inside(pod), *self.command(pod)], pod)

    def delete(self, *pods):
        for pod in pods:
            self.process[pod].terminate()
        for pod in pods:
            self.process[pod].wait(30)
            output(*self.inside(pod), "ip", "link", "del", "eth0")
            self.sandbox[pod].kill()
            del self.ip[pod]

    def install(self):
        for i, pod in enumerate(ETCD + STITCHERS):
            self.create(pod, 10 + i)
        self.publish()
        for pod in ETCD + STITCHERS:
            self.start(pod)
        until(lambda: all(map(self.ready, STITCHERS)), 90, "the cluster")

    def http(self, pod, path):
        link = http.client.HTTPSConnection(
            f"10.77.0.{self.ip[pod]}", 7500, timeout=8, context=ssl._create_unverified_context()
        )
        try:
            link.request("GET", path, headers={"Authorization": "Bearer 0123456789abcdef"})
            reply = link.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode()

    def ready(self, pod):
        return self.http(pod, "/readyz?repaired=true")[0] == 200

    def get(self, path, pod=None):
        for one in [pod] if pod else [one for one in STITCHERS if one in self.ip]:
            code, self.body = self.http(one, f"/api/v1/{path}")
            if code == 200:
                return [json.loads(line) for line in self.body.splitlines()]

    def status(self, pod=None):
        return (self.get("status", pod) or [{}])[0]

    def state(self):
        status = self.status()
        live = [node["live"] for node in status.get("nodes", [])]
        ready = [self.ready(pod) for pod in STITCHERS if pod in self.ip]
        return f"final {final_age(status)} s ago, live {live}, ready {ready}"
