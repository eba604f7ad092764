"""The chart in a cluster, installed as docs/kubernetes.md says, and asked through its API."""

import json
import ssl
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lab.kube.cluster import Cluster
from lab.kube.machine import NODE_PORT, PATIENCE
from lab.rig.programs import STITCH, output

TOKEN = "0123456789abcdef"
SETTINGS = """image.repository=local.test/stitch,collector.enrol=true,stitcher.cpu=300m,\
stitcher.memoryMiB=1024"""


def eventually(condition: Callable[[], Any], what: str, timeout: float = PATIENCE) -> Any:
    """As wait_until, but gentler, and the API may be away meanwhile."""
    deadline = time.monotonic() + timeout
    trouble = None
    while time.monotonic() < deadline:
        try:
            if value := condition():
                return value
        except OSError as error:
            trouble = error
        time.sleep(2)
    raise TimeoutError(f"waited {timeout} s for {what}") from trouble


def is_ready(pod: Any) -> bool:
    conditions = pod["status"].get("conditions", [])
    ready = any(one["type"] == "Ready" and one["status"] == "True" for one in conditions)
    return ready and "deletionTimestamp" not in pod["metadata"]


def restarts(pod: Any) -> int:
    return sum(one["restartCount"] for one in pod["status"].get("containerStatuses", []))


class Release:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.certs = cluster.folder / "certs"

    def install(self, chart: Path, program: Path | str = STITCH) -> None:
        members = ",".join(f"stitch-etcd-{i}.stitch-etcd.stitch.svc" for i in range(3))
        names = "--http-hosts=localhost,stitch.stitch.svc", f"--etcd-hosts={members}"
        output(program, "certs", f"--output={self.certs}", *names)
        self.kubectl("create", "namespace", "stitch")
        self.kubectl("label", "ns", "stitch", "pod-security.kubernetes.io/enforce=privileged")
        secret = "create", "secret", "generic"
        for role in "enrol", "etcd", "stitcher", "stitcher/etcd":
            name = f"stitch-{role.replace('/', '-')}"
            self.kubectl(*secret, name, f"--from-file={self.certs / role}")
        self.kubectl(*secret, "stitch-token", f"--from-literal=token={TOKEN}")
        self.helm("install", "stitch", chart, f"--set={SETTINGS}", "--wait", "--timeout=20m")
        door = {
            "type": "NodePort",
            "selector": {"app.kubernetes.io/component": "stitcher"},
            "ports": [{"port": 7500, "nodePort": NODE_PORT}],
        }
        self.cluster.create("Service", {"name": "door", "namespace": "stitch"}, spec=door)

    def upgrade(self, chart: Path, *flags: str) -> None:
        self.helm("upgrade", "stitch", chart, "--reuse-values", *flags)
        self.settle()

    def settle(self) -> None:
        for name in self.kubectl("get", "statefulset,daemonset,deployment", "-o=name").split():
            self.kubectl("rollout", "status", name)
        eventually(lambda: all(map(is_ready, self.pods().values())), "all pods to be ready")

    def kubectl(self, *arguments: object, **options: Any) -> str:
        return self.cluster.kubectl("-n=stitch", *arguments, **options)

    def helm(self, *arguments: object) -> str:
        return self.cluster.helm("-n=stitch", *arguments)

    def pods(self, component: str = "") -> dict[str, Any]:
        label = "-l=app.kubernetes.io/component" + (f"={component}" if component else "")
        listed = self.cluster.get("-n=stitch", "pods", label)["items"]
        return {pod["metadata"]["name"]: pod for pod in listed}

    def ask(self, question: str) -> list[Any]:
        """The rows of the answer to /api/v1/QUESTION. Throws OSError."""
        request = urllib.request.Request(
            f"https://localhost:{self.cluster.nodes[1].port}/api/v1/{question}",
            headers={"Authorization": f"Bearer {TOKEN}"},
        )
        trust = ssl.create_default_context(cafile=self.certs / "reader/ca.pem")
        with urllib.request.urlopen(request, context=trust, timeout=300) as answer:
            return [json.loads(line) for line in answer]

    def status(self) -> Any:
        return eventually(lambda: self.ask("status"), "a status")[0]
