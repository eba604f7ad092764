"""The chart, on a real API server and controller manager, with `stitcher.zones` as
docs/kubernetes.md gives it. There is no kubelet: the script marks the first pods ready, and
never their successors. So a rolling update must stop after one stitcher.

CONTROL=1: three stitchers with no zones.
"""


import json
import os
import time
from pathlib import Path

from lab.rig.programs import output
from tests.live.support.script import CONTROL, DIR, ROOT, need, run, spawn, until, verdict


KUBE, CHART = ROOT / "build/conda-tools/bin", ROOT / "packaging/helm"
need(KUBE.exists(), "run tools/fetch-conda-tools first")
os.environ |= {"KUBECONFIG": f"{DIR}/config", "HOME": DIR}
Path("tokens").write_text("secret,admin,1,system:masters\n")
output("openssl", "genrsa", "-out", "key")
Path("config").write_text(
    json.dumps(
        {
            "clusters": [
                {
                    "name": "t",
                    "cluster": {
                        "server": "https://127.0.0.1:6443",
                        "insecure-skip-tls-verify": True,
                    },
                }
            ],
            "users": [{"name": "t", "user": {"token": "secret"}}],
            "contexts": [{"name": "t", "context": {"cluster": "t", "user": "t"}}],
            "current-context": "t",
        }
    )
)
spawn(["etcd", "--data-dir=etcd"], "etcd")
API_FLAGS = """--etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1
    --advertise-address=127.0.0.1 --endpoint-reconciler-type=none --cert-dir=.
    --service-account-key-file=key --service-account-signing-key-file=key
    --service-account-issuer=test --token-auth-file=tokens
    --service-cluster-ip-range=10.8.0.0/24 --disable-admission-plugins=ServiceAccount"""
spawn([KUBE / "kube-apiserver", *API_FLAGS.split()], "api")
until(lambda: run(KUBE / "kubectl", "get", "--raw=/readyz").returncode == 0, 90, "the API server")
spawn(
    [
        KUBE / "kube-controller-manager",
        "--kubeconfig=config",
        "--controllers=statefulset,disruption",
        "--leader-elect=false",
        "--secure-port=0",
    ],
    "manager",
)
zones = ["--set=stitcher.replicas=0", '--set-json=stitcher.zones={"eu-1a":1,"eu-1b":1,"eu-1c":1}']
output(
    KUBE / "helm",
    "install",
    "s",
    CHART,
    "--set=image.repository=registry.example/stitch",
    *zones * (not CONTROL),
)


def stitchers():
    listed = output(
        KUBE / "kubectl", "get", "pods", "-l=app.kubernetes.io/component=stitcher", "-o=json"
    )
    return {pod["metadata"]["uid"]: pod["metadata"]["name"] for pod in json.loads(listed)["items"]}


until(lambda: len(stitchers()) == 3, 60, "three pods")
before = stitchers()
ready = {"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}
for name in before.values():
    output(KUBE / "kubectl", "patch", "pod", name, "--subresource=status", "-p", json.dumps(ready))
time.sleep(3)
output(KUBE / "helm", "upgrade", "s", CHART, "--reuse-values", "--set=stitcher.memoryMiB=4096")
time.sleep(12)
after = stitchers()
gone = [name for uid, name in before.items() if uid not in after]
need(gone, "no pod was replaced")
verdict(len(gone) == 1, f"stopped while none had become ready: {gone}")
