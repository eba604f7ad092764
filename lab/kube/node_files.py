"""The settings and services of one node, as files for its disk."""

import json
import secrets
from pathlib import Path

from lab.kube.control import IN_GUESTS, ControlPlane

NAME_SERVER = "10.0.3.1"

SETUP = """modprobe -a overlay br_netfilter veth nf_conntrack
sysctl -w net.ipv4.ip_forward=1
ip link set eth0 up
ip link set eth1 up
ip address add 10.0.2.15/24 dev eth0
ip address add 10.0.3.{own}/24 dev eth1
ip route add 10.244.{other}.0/24 via 10.0.3.{other}
iptables -t nat -A POSTROUTING -o eth0 -j MASQUERADE
mkdir -pm777 /logs
for n in $(seq 12); do mkdir -p /disks/$n; done
"""

IMPORT = """for name in $(ls /images); do
  ctr -n k8s.io images import --base-name local.test/${name%.tar} /images/$name
  rm /images/$name
done
"""

SHELL = """exec </dev/ttyS1 >/dev/ttyS1
stty raw -echo
while read -r line; do sh -c "$(echo "$line" | base64 -d)" </dev/null 2>&1; echo "@status $?"; done
"""

CONTAINERD = """version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "local.test/pause:1"
cni = {bin_dir = "/usr/lib/cni", conf_dir = "/etc/cni/net.d"}
[plugins."io.containerd.grpc.v1.cri".containerd.runtimes.runc]
runtime_type = "io.containerd.runc.v2"
options = {SystemdCgroup = true}
"""

COREFILE = f""".:53 {{
  bind {NAME_SERVER}
  kubernetes cluster.local in-addr.arpa {{
    kubeconfig /etc/kube/config t
    ttl 30
  }}
  cache 30
  template ANY ANY svc {{
    rcode NXDOMAIN
  }}
}}
"""


def services(number: int) -> dict[str, str]:
    def service(after: str, command: str, once: bool = False) -> str:
        kind = "Type=oneshot\nRemainAfterExit=yes" if once else "Restart=always\nRestartSec=2"
        return f"[Unit]\nAfter={after}\n[Service]\nExecStart={command}\n{kind}\n"

    config = "--kubeconfig=/etc/kube/config"
    kubelet = f"""kubelet {config} --config=/etc/kube/kubelet.json --cloud-provider=external \\
        --node-ip=10.0.3.{number} --housekeeping-interval=60s"""
    found = {
        "shell": service("basic.target", "sh /etc/kube/shell"),
        "setup": service("basic.target", "sh -e /etc/kube/setup", once=True),
        "import": service("containerd.service", "sh -e /etc/kube/import", once=True),
        "kubelet": service("setup.service import.service systemd-logind.service", kubelet),
        "proxy": service("setup.service", f"kube-proxy {config} --cluster-cidr=10.244.0.0/16"),
    }
    if number == 1:
        found["dns"] = service("setup.service", "coredns -conf /etc/kube/Corefile")
    return {f"{name}.service": text for name, text in found.items()}


def node_files(control: ControlPlane, number: int, kubelet_port: int) -> dict[str, str]:
    """By their paths below /etc. `number` is 1 or 2."""
    authority = Path("/etc/kube/ca.pem")
    kubelet = {
        "apiVersion": "kubelet.config.k8s.io/v1beta1",
        "kind": "KubeletConfiguration",
        "port": kubelet_port,
        "cgroupDriver": "systemd",
        "clusterDNS": [NAME_SERVER],
        "clusterDomain": "cluster.local",
        "authentication": {"x509": {"clientCAFile": str(authority)}, "webhook": {"enabled": False}},
        "authorization": {"mode": "AlwaysAllow"},
        "shutdownGracePeriod": "45s",
        "shutdownGracePeriodCriticalPods": "15s",
        "runtimeRequestTimeout": "10m",
    }
    addresses = {"type": "host-local", "subnet": f"10.244.{number}.0/24"}
    bridge = {"type": "bridge", "isDefaultGateway": True, "hairpinMode": True, "ipam": addresses}
    units = services(number)
    wanted = " ".join([*units, "containerd.service", "dbus.service", "systemd-logind.service"])
    return {
        "hostname": f"node-{number}\n",
        "hosts": f"127.0.0.1 localhost node-{number}\n",
        "resolv.conf": "nameserver 127.0.0.1\n",
        "passwd": "root:x:0:0::/root:/bin/sh\n",
        "group": "root:x:0:\n",
        "machine-id": secrets.token_hex(16) + "\n",
        "kube/config": control.config_for(f"{IN_GUESTS}:6443", authority),
        "kube/ca.pem": control.certificate.read_text(),
        "kube/setup": SETUP.format(own=number, other=3 - number),
        "kube/import": IMPORT,
        "kube/shell": SHELL,
        "kube/Corefile": COREFILE,
        "kube/kubelet.json": json.dumps(kubelet),
        "containerd/config.toml": CONTAINERD,
        "cni/net.d/pods.conflist": json.dumps(
            {"cniVersion": "1.0.0", "name": "pods", "plugins": [bridge]}
        ),
        # Go's idle threads spin, which is dear under emulation.
        "systemd/system.conf.d/go.conf": "[Manager]\nDefaultEnvironment=GOMAXPROCS=1 GOGC=400\n",
        "systemd/system/multi-user.target.d/node.conf": f"[Unit]\nWants={wanted}\n",
        **{f"systemd/system/{name}": text for name, text in units.items()},
    }
