"""A cluster of two nodes, with names, services, and disks on the first node."""

from pathlib import Path

from lab.kube.control import IN_GUESTS, ControlPlane
from lab.kube.machine import Machine
from lab.rig.network import free_port
from lab.rig.programs import ROOT, output

CONTROLLERS = """deployment replicaset daemonset statefulset job endpointslice disruption podgc
    nodelifecycle persistentvolume-binder pvc-protection serviceaccount garbagecollector
    root-ca-cert-publisher""".split()
DISKS = 12
# etcd at the pace of an emulated machine.
PACE = "GOMAXPROCS=1", "GOGC=400", "ETCD_HEARTBEAT_INTERVAL=500", "ETCD_ELECTION_TIMEOUT=5000"


def paced(image: Path, folder: Path) -> Path:
    """A copy of an OCI archive with those variables."""
    layout = folder / image.stem
    layout.mkdir()
    output("tar", "-C", layout, "-xf", image)
    tag = output("umoci", "list", f"--layout={layout}").strip()
    output("umoci", "config", f"--image={layout}:{tag}", *(f"--config.env={one}" for one in PACE))
    output("tar", "-C", layout, "-cf", folder / image.name, ".")
    return folder / image.name


class Cluster(ControlPlane):
    """Each node has `images`, which are OCI archives of stitch."""

    def __init__(self, folder: Path, *images: Path) -> None:
        output(ROOT / "tools/prepare-kubelet")
        self.images = [paced(image, folder) for image in images]
        super().__init__(folder)
        self.nodes: dict[int, Machine] = {}
        self._wire = free_port(), free_port()
        with self._stack:
            self.start_controllers(*CONTROLLERS)
            self.start_scheduler()
            self._add_disks()
            self.create(
                "EndpointSlice",
                {"name": "api", "labels": {"kubernetes.io/service-name": "kubernetes"}},
                "discovery.k8s.io/v1",
                addressType="IPv4",
                endpoints=[{"addresses": [IN_GUESTS]}],
                ports=[{"name": "https", "port": 6443}],
            )
            self.add_nodes(1, 2)
            self._stack = self._stack.pop_all()

    def add_nodes(self, *numbers: int) -> None:
        self.nodes |= {number: Machine(self, number, self._wire) for number in numbers}
        for number in numbers:
            self.nodes[number].await_ready()
            for image in self.images:
                self.nodes[number].add_image("stitch", image)

    def _add_disks(self) -> None:
        default = {"storageclass.kubernetes.io/is-default-class": "true"}
        self.create(
            "StorageClass",
            {"name": "local", "annotations": default},
            "storage.k8s.io/v1",
            provisioner="kubernetes.io/no-provisioner",
            volumeBindingMode="WaitForFirstConsumer",
            allowVolumeExpansion=True,
        )
        first = {"key": "kubernetes.io/hostname", "operator": "In", "values": ["node-1"]}
        for number in range(1, DISKS + 1):
            spec = {
                "storageClassName": "local",
                "capacity": {"storage": "30Gi"},
                "accessModes": ["ReadWriteOnce"],
                "local": {"path": f"/disks/{number}"},
                "nodeAffinity": {
                    "required": {"nodeSelectorTerms": [{"matchExpressions": [first]}]}
                },
            }
            self.create("PersistentVolume", {"name": f"disk-{number}"}, spec=spec)
