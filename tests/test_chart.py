"""The Helm chart: a real API server takes it, and its pods run the main job under runc."""

import json
import subprocess
from base64 import b64decode

import pytest
import yaml

from lab.rig.programs import ROOT, STITCH, output, run
from lab.rig.waiting import wait_until
from tests.containers import SHOP_TIERS, Node, find_the_slow_container

IMAGE = "--set=image.repository=registry.example/stitch"
ENROL = "--set=collector.enrol=true"


@pytest.fixture
def kubernetes(control):
    """The flag that leads to an API server with no node."""
    return f"--kubeconfig={control.config}"


def test_an_api_server_takes_the_chart_and_only_collectors_need_rights(
    conda_tools, kubernetes, packages, tmp_path
):
    (chart,) = packages.glob("*.tgz")
    helm = conda_tools / "bin/helm", kubernetes, "--namespace=stitch"
    kubectl = [conda_tools / "bin/kubectl", kubernetes, f"--cache-dir={tmp_path}", "-n=stitch"]

    def workloads():
        listed = json.loads(output(*kubectl, "get", "statefulsets,daemonsets", "-o=json"))
        return {item["metadata"]["name"]: item["spec"]["template"] for item in listed["items"]}

    output(*helm, "lint", "--strict", chart, IMAGE)
    output(*helm, "install", "stitch", chart, IMAGE, "--create-namespace")
    assert "--bootstrap-if-new" in str(workloads()["stitch-etcd"])
    assert "'secretName': 'stitch-collector'" in str(workloads()["stitch-collector"])
    label = "--set=collector.seLinuxOptions.type=spc_t"
    output(*helm, "upgrade", "stitch", chart, "--reuse-values", ENROL, label)
    assert "{'type': 'spc_t'}" in str(workloads()["stitch-collector"]["spec"]["securityContext"])
    assert "--bootstrap" not in str(workloads()["stitch-etcd"])

    def admitted():
        names = set()
        for name, template in workloads().items():
            pod = {"apiVersion": "v1", "kind": "Pod", "metadata": {"name": name}}
            template["spec"]["volumes"].append({"name": "data", "emptyDir": {}})
            text = json.dumps(pod | {"spec": template["spec"]}).encode()
            create = [*kubectl, "create", "--dry-run=server", "-f=-"]
            names |= {name} if subprocess.run(create, input=text).returncode == 0 else set()
        return names

    assert admitted() == {"stitch-collector", "stitch-etcd", "stitch-stitcher"}
    policy = "pod-security.kubernetes.io/enforce=restricted"
    output(*kubectl, "label", "namespace", "stitch", policy)
    assert admitted() == {"stitch-etcd", "stitch-stitcher"}


@pytest.mark.parametrize(
    "setting",
    ["collector.enroll=true", "etcd.bootstrap=no", "collector.enrol=off", "stitchers.cpu=4"],
)
def test_a_mistyped_value_is_an_error(conda_tools, setting):
    template = conda_tools / "bin/helm", "template", ROOT / "packaging/helm", IMAGE
    done = run(*template, f"--set={setting}")
    assert done.returncode != 0 and "schema" in done.stderr
    assert run(*template).returncode == 0


def test_stitchers_learn_their_zones(conda_tools, kubernetes, tmp_path):
    kubectl = [conda_tools / "bin/kubectl", kubernetes, f"--cache-dir={tmp_path}", "-o=json"]
    label = "topology.kubernetes.io/zone"

    def create(kind, metadata, **rest):
        item = {"apiVersion": "v1", "kind": kind, "metadata": metadata, **rest}
        return json.loads(output(*kubectl, "create", "-f=-", input=json.dumps(item)))

    zones = '--set-json=stitcher.zones={"EU_1a": 2}'
    chart = ROOT / "packaging/helm"
    output(conda_tools / "bin/helm", kubernetes, "install", "s", chart, IMAGE, zones)
    create("Node", {"name": "far", "labels": {label: "eu-1b"}})
    found = {}
    for name, placed in ("s-stitcher", {"nodeName": "far"}), ("s-stitcher-eu-1a", {}):
        wanted = json.loads(output(*kubectl, "get", "statefulset", name))["spec"]
        metadata, spec = wanted["template"]["metadata"], wanted["template"]["spec"]
        assert spec["topologySpreadConstraints"][0]["topologyKey"] == label
        variables = {entry["name"]: entry["valueFrom"] for entry in spec["containers"][0]["env"]}
        assert variables["STITCH_ZONE"]["fieldRef"]["fieldPath"] == f"metadata.labels['{label}']"
        spec["volumes"].append({"name": "data", "emptyDir": {}})
        pod = create("Pod", metadata | {"name": name}, spec=spec | placed)
        found[pod["metadata"]["labels"][label]] = wanted["replicas"], spec.get("nodeSelector")
    assert found == {"eu-1b": (3, None), "EU_1a": (2, {label: "EU_1a"})}
    collectors = output(*kubectl, "get", "daemonset", "s-collector")
    for service in "s-ingest", "s-stitcher":
        assert f"{service}.default.svc:7400" in collectors
        selector = json.loads(output(*kubectl, "get", "service", service))["spec"]["selector"]
        query = ",".join(f"{key}={value}" for key, value in selector.items())
        assert len(json.loads(output(*kubectl, "get", "pods", f"-l={query}"))["items"]) == 2


def test_a_size_in_a_values_file_is_read_rightly_or_refused(conda_tools, packages):
    (chart,) = packages.glob("*.tgz")

    def render(setting):
        command = [conda_tools / "bin/helm", "template", chart, IMAGE, "--values=-"]
        values = f"stitcher: {{{setting}}}"
        return subprocess.run(command, input=values, capture_output=True, text=True)

    text = render("memoryMiB: 1048576").stdout
    assert "--memory=1048576M" in text and text.count("memory: 1048576Mi") == 2
    for setting in "diskGiB: 1.5", "diskGiB: 20Gi", "memoryMiB: 2Gi":
        done = render(setting)
        assert done.returncode != 0 and setting.partition(":")[0] in done.stderr


def start_pod(node, bundle, name, spec, secrets):
    """Does what a kubelet would with the parts of a pod that the chart uses."""
    for container in spec.get("initContainers", []):
        start_container(node, bundle, name, spec, container, secrets)
        assert node.containers[name].wait(90) == 0, node.log(name)
    for container in spec["containers"][1:]:
        start_container(node, bundle, name, spec, container, secrets, f"{name}.{container['name']}")
    start_container(node, bundle, name, spec, spec["containers"][0], secrets)


def start_container(node, bundle, name, spec, container, secrets, sidecar=None):
    user = spec["securityContext"]["runAsUser"]
    volumes = {volume["name"]: volume for volume in spec["volumes"]}
    mounts = {}
    for mount in container["volumeMounts"]:
        folder = mounts[mount["mountPath"]] = node.folder / f"{name}.{mount['name']}"
        folder.mkdir(exist_ok=True)
        volume = volumes.get(mount["name"], {})
        for source in volume.get("projected", {}).get("sources", [volume]):
            if secret := source.get("secret"):
                files = secrets[secret.get("name") or secret["secretName"]]
                for item in secret.get("items", [{"key": key, "path": key} for key in files]):
                    (folder / item["path"]).parent.mkdir(exist_ok=True)
                    (folder / item["path"]).write_text(files[item["key"]])
        output("chown", "-R", f"{user}:{user}", folder)
    arguments = [a.replace("$(POD)", name).replace("$(NODE)", "node-1") for a in container["args"]]
    capabilities = container["securityContext"]["capabilities"]["add"]
    host_pids = spec.get("hostPID", False)
    node.start(sidecar or name, bundle, arguments, mounts, user, capabilities, host_pids)


def test_the_charts_pods_form_a_cluster_and_trace_other_containers(
    conda_tools, packages, image, tmp_path
):
    (chart,) = packages.glob("*.tgz")
    tiers = f"--set-json=collector.args={json.dumps(SHOP_TIERS)}"
    text = output(conda_tools / "bin/helm", "template", "s", chart, "-n=ns", IMAGE, tiers, ENROL)
    members = ",".join(f"s-etcd-{i}.s-etcd.ns.svc" for i in range(3))
    output(STITCH, "certs", f"--output={tmp_path}/certs", f"--etcd-hosts={members}")
    secrets = {"s-token": {"token": "0123456789abcdef"}}
    for role in "enrol", "etcd", "stitcher", "stitcher/etcd":
        files = (tmp_path / "certs" / role).glob("*.pem")
        secrets[f"s-{role.replace('/', '-')}"] = {file.name: file.read_text() for file in files}

    with Node(tmp_path) as node:
        pods = {}
        for item in yaml.safe_load_all(text):
            if item["kind"] == "Secret":
                files = {key: b64decode(value).decode() for key, value in item["data"].items()}
                secrets[item["metadata"]["name"]] = files
            if item["kind"] not in ("StatefulSet", "DaemonSet"):
                continue
            for i in range(item["spec"].get("replicas", 1)):
                name = f"{item['metadata']['name']}-{i}"
                pods[name] = item["spec"]["template"]["spec"]
                domain = f"{item['spec'].get('serviceName')}.ns.svc"
                services = [domain, "s-ingest.ns.svc"] if "stitcher" in name else []
                node.add_address(name, f"{name}.{domain}", *services)
        for name, spec in sorted(pods.items(), key=lambda pod: "initContainers" in pod[1]):
            start_pod(node, image, name, spec, secrets)

        def ask(*question):
            return node.ask("s-stitcher-0", *question, "--cluster=127.0.0.1:7400", "--certs=/certs")

        cause = find_the_slow_container(node, image, ask)["causes"][0]
        assert (cause["host"], cause["tier"], cause["kind"]) == ("node-1", "store", "sleep")
        assert node.containers["s-collector-0.renew"].poll() is None
        # Neither the stitchers nor etcd are traced, though each has a root of its own.
        question = "stitch requests --json --origin=all --cluster=127.0.0.1:7400 --certs=/certs"
        listed = node.run("runc", "exec", node.id_of("s-stitcher-0"), *question.split())
        everything = map(json.loads, listed.splitlines())
        tiers = {tier for one in everything for tier in one["tiers"]}
        assert not [tier for tier in tiers if "stitch" in tier or "etcd" in tier]
        for name, probe in ("s-collector-0", "startupProbe"), ("s-etcd-0", "readinessProbe"):
            command = pods[name]["containers"][0][probe]["exec"]["command"]
            node.run("runc", "exec", node.id_of(name), *command)

        # An etcd member that lost its disk rejoins, and founds no cluster of its own.
        node.stop("s-etcd-1")
        output("rm", "-r", tmp_path / "s-etcd-1.data")
        start_pod(node, image, "s-etcd-1", pods["s-etcd-1"], secrets)
        wait_until(lambda: "joining the other members" in node.log("s-etcd-1"), "the member", 60)
        assert sum(stitcher["live"] for stitcher in ask("status")["nodes"]) == 3

        # A member that only listens is not ready.
        node.stop("s-etcd-1")
        node.stop("s-etcd-2")
        with pytest.raises(subprocess.CalledProcessError):
            node.run("runc", "exec", node.id_of("s-etcd-0"), *command)
