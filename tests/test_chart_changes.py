"""Changes to a release of the chart, under Kubernetes' controllers. The test plays the kubelet."""

import json
import subprocess
import time

import pytest
import yaml

from lab.rig.cluster import Cluster
from lab.rig.processes import running
from lab.rig.programs import ROOT, STITCH, output, run
from lab.rig.waiting import wait_until

CHART = ROOT / "packaging/helm"
IMAGE = "--set=image.repository=registry.example/stitch"
ZONES = "--set=stitcher.replicas=0", '--set-json=stitcher.zones={"a":1,"b":1,"c":1}'
STITCHERS = "-l=app.kubernetes.io/component=stitcher"


@pytest.fixture
def old_chart(tmp_path):
    archive = subprocess.check_output(["git", "-C", ROOT, "archive", "1cf31ec2", "packaging/helm"])
    subprocess.run(["tar", "-x", "-C", tmp_path], input=archive, check=True)
    return tmp_path / "packaging/helm"


def pod_of(control, kind, name):
    return control.get(kind, name)["spec"]["template"]["spec"]


def as_its_pod(control, pod):
    """The command that it would run."""
    account = control.account(pod["serviceAccountName"])
    access = f"--api=127.0.0.1:{control.port}", f"--account={account}"
    return [STITCH, *pod["containers"][0]["args"], *access]


def set_status(control, kind, name, **status):
    patch = json.dumps({"status": status})
    control.kubectl("patch", kind, name, "--subresource=status", f"--patch={patch}")


def run_job(control):
    """Does what the pod of the job before an upgrade would."""
    wait_until(lambda: control.get("jobs")["items"], "the job")
    done = run(*as_its_pod(control, pod_of(control, "job", "s-grow-stitcher")))
    if done.returncode == 0:
        ended = [{"type": kind, "status": "True"} for kind in ("SuccessCriteriaMet", "Complete")]
        times = dict.fromkeys(("startTime", "completionTime"), "2027-01-01T00:00:00Z")
        set_status(control, "job", "s-grow-stitcher", conditions=ended, succeeded=1, **times)
    return done


def test_no_change_of_the_stitchers_changes_a_collector(conda_tools):
    def collector(*flags):
        only = "--show-only=templates/collector.yaml"
        return output(conda_tools / "bin/helm", "template", CHART, IMAGE, only, *flags)

    for flags in ["--set=stitcher.replicas=4"], ["--set=stitcher.diskGiB=40"], ZONES:
        assert collector(*flags) == collector()
    quota, daemons = yaml.safe_load_all(collector("--kube-version=1.34.1-gke.5"))
    (classes,) = quota["spec"]["scopeSelector"]["matchExpressions"]
    assert classes["values"] == [daemons["spec"]["template"]["spec"]["priorityClassName"]]
    assert "--agent=kubelet" in collector()
    assert "--agent" not in collector("--set=collector.traceKubernetes=true")


@pytest.mark.parametrize("zones", [(), ZONES])
def test_the_values_of_the_last_release_give_what_new_ones_do(control, old_chart, zones):
    def workloads():
        found = {}
        for item in control.get("statefulsets,daemonsets,deployments")["items"]:
            found[item["metadata"]["name"]] = spec = item["spec"]
            if item["kind"] == "StatefulSet":  # The API server fills this in for some.
                spec["updateStrategy"].pop("rollingUpdate", None)
            for container in spec["template"]["spec"]["containers"]:
                container["securityContext"]["capabilities"].get("add", []).sort()
        return found

    control.helm("install", "s", old_chart, IMAGE, *zones)
    with running([*control.command("helm"), "upgrade", "s", CHART, "--reuse-values"]) as helm:
        if zones:
            control.start_controllers("garbagecollector")
            assert run_job(control).returncode == 0
        assert helm.wait(120) == 0
    upgraded = workloads()
    control.helm("uninstall", "s")
    control.helm("install", "s", CHART, IMAGE, *zones, "--set=etcd.bootstrap=false")
    assert upgraded == workloads()
    assert "s-watcher" in upgraded


def test_zones_are_updated_one_stitcher_at_a_time_and_to_the_end(control):
    control.start_controllers("statefulset", "disruption")
    control.helm("install", "s", CHART, IMAGE, *ZONES)

    def pods():
        listed = control.get("pods", STITCHERS)["items"]
        return {pod["metadata"]["uid"]: pod["metadata"]["name"] for pod in listed}

    def make_ready(name):
        ready = [{"type": "Ready", "status": "True"}]
        set_status(control, "pod", name, phase="Running", conditions=ready)

    known = wait_until(lambda: len(found := pods()) == 3 and found, "three pods")
    for name in known.values():
        make_ready(name)
    with running([*as_its_pod(control, pod_of(control, "deployment", "s-roller")), "--every=1s"]):
        control.helm("upgrade", "s", CHART, "--reuse-values", "--set=stitcher.memoryMiB=4096")
        replaced = []
        for _ in range(3):
            wait_until(lambda: pods().keys() - known.keys(), "the next pod")
            time.sleep(3)
            now = pods()
            (name,) = (known[uid] for uid in known.keys() - now.keys())
            replaced.append(name)
            known = now
            make_ready(name)
    assert sorted(replaced) == [f"s-stitcher-{zone}-0" for zone in "abc"]


@pytest.mark.parametrize("expandable", [True, False])
def test_disks_grow_by_an_upgrade_or_nothing_changes(control, expandable):
    control.start_controllers("statefulset", "garbagecollector")
    kind = {"provisioner": "none.example/disk", "allowVolumeExpansion": expandable}
    control.create("StorageClass", {"name": "fast"}, "storage.k8s.io/v1", **kind)
    control.helm("install", "s", CHART, IMAGE, "--set=storageClass=fast,etcd.bootstrap=true")

    def uids():
        return {pod["metadata"]["uid"] for pod in control.get("pods")["items"]}

    def sizes():
        claims = control.get("pvc", STITCHERS)["items"]
        claims += control.get("statefulset", "s-stitcher")["spec"]["volumeClaimTemplates"]
        return [claim["spec"]["resources"]["requests"]["storage"] for claim in claims]

    before = wait_until(lambda: len(found := uids()) == 6 and found, "the pods")
    for number in range(3):
        set_status(control, "pvc", f"data-s-stitcher-{number}", phase="Bound")
    upgrade = [*control.command("helm"), "upgrade", "s", CHART, "--reuse-values"]
    with running([*upgrade, "--set=stitcher.diskGiB=1024"]) as helm:
        done = run_job(control)
        if not expandable:
            assert done.returncode == 1 and "support resize" in done.stderr
            assert sizes() == ["20Gi"] * 4 and uids() == before
            return
        assert done.returncode == 0, done.stderr
        assert helm.wait(120) == 0
    assert sizes() == ["1Ti"] * 4
    assert len(before - uids()) <= 1  # The rolling update has begun.
    assert "--disk=921600M" in pod_of(control, "statefulset", "s-stitcher")["containers"][0]["args"]
    assert "cannot shrink" in run(*upgrade, "--set=stitcher.diskGiB=1000").stderr
    output(*upgrade)
    assert control.get("jobs")["items"] == []


def test_a_drained_folder_joins_as_a_new_stitcher_only_with_rejoin(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:

        def members():
            return {node["id"] for node in cluster.json("status")["nodes"] if node["live"]}

        before = wait_until(lambda: len(found := members()) == 3 and found, "three stitchers")
        node = cluster.nodes[2]
        node.kill()
        node.start("--rejoin")
        wait_until(lambda: members() == before, "the same stitcher")
        cluster.run("drain", node.listen)
        assert node.child.wait(60) == 0
        node.start()
        assert node.child.wait(60) == 2
        node.start("--rejoin")
        wait_until(lambda: len(members() - before) == 1, "a new stitcher")
        assert node.alive() and not (node.data / "drained").exists()
