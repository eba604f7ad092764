"""One cluster goes through all of these in turn. After each, its requests must be the shop's."""

import json
import socket
import subprocess
import time

import pytest

from lab.kube.cluster import Cluster
from lab.kube.release import Release, eventually, is_ready, restarts
from lab.kube.shop import SLACK, Shop, pod_spec
from lab.rig.network import free_port, listening
from lab.rig.processes import running

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def chart(packages):
    return next(packages.glob("*.tgz"))


@pytest.fixture(scope="module")
def release(packages, chart, tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), *packages.glob("*.oci.tar")) as cluster:
        release = Release(cluster)
        release.install(chart)
        yield release


@pytest.fixture(scope="module")
def shop(release):
    """It opens as soon as Helm says that the collectors are ready."""
    shop = Shop(release)
    shop.open()
    time.sleep(20)
    return shop


@pytest.fixture
def undisturbed(release, shop):
    """The test restarts no collector and misses no request."""
    began, before = time.time_ns(), lives(release, "collector")
    yield
    assert lives(release, "collector") == before
    assert [one for one in shop.unseen() if one.wall_ns > began] == []


def lives(release, component):
    return {pod["metadata"]["uid"]: restarts(pod) for pod in release.pods(component).values()}


def collector_on(release, node):
    pods = release.pods("collector").values()
    return next((pod for pod in pods if pod["spec"].get("nodeName") == node), None)


def open_hosts(release):
    hosts = release.status()["hosts"]
    return {host["id"]: host["host"] for host in hosts if host["state"] == "open"}


def members(release):
    """The ids of the stitchers by their pods, once all are live and nothing lacks a copy."""

    def calm():
        status = release.status()
        sound = all(node["live"] and not node["draining"] for node in status["nodes"])
        return sound and not status["repairing"] and status["nodes"]

    return {node["address"].partition(".")[0]: node["id"] for node in eventually(calm, "repairs")}


def command(release, name, *arguments, **options):
    access = "--cluster=127.0.0.1:7400", "--certs=/certs"
    inside = "exec", "stitch-stitcher-0", "--", "stitch"
    return release.kubectl(*inside, name, *access, *arguments, **options)


def probed(node, pattern, file):
    """For each such process, whether a probe has made some of the file's code private."""
    script = f"""for pid in $(pgrep -f '{pattern}'); do
        grep -A22 'r-xp.*{file}' /proc/$pid/smaps | grep -c 'Anonymous: *[1-9]' || true; done"""
    return [count != "0" for count in node.run(script).split()]


def test_collectors_that_are_ready_see_the_first_request(shop):
    assert shop.unseen() == []


def test_only_the_applications_are_reported_on(release, shop):
    edges = {(edge["caller"], edge["callee"]) for edge in release.ask("services")}
    assert edges == {
        (None, "shop/front/web"),
        ("(internal)", "shop/store"),  # The kubelet's health checks.
        ("shop/front/web", "shop/store"),
    }
    tiers = {tier for one in release.ask("requests?origin=all") for tier in one["tiers"]}
    assert not [tier for tier in tiers if "stitch" in tier or "etcd" in tier]
    assert not any("tls" in host["blind"] for host in release.status()["hosts"])


def test_probes_go_into_other_users_servers_but_not_into_kubernetes(release, shop):
    node = release.cluster.nodes[2]
    spec = pod_spec("tls", "tls", 2, user=1000)
    release.cluster.create("Pod", {"name": "tls", "namespace": "shop"}, spec=spec)
    eventually(lambda: probed(node, "python3 .* tl[s]$", "libssl") == [True], "probes", 180)
    for program in "kubelet", "containerd", "containerd-shim-runc-v2":
        assert set(probed(node, f"^[^ ]*{program}( |$)", program)) == {False}, program
    for name in release.pods("collector"):
        log = release.kubectl("logs", name, "-c=collector")
        # The name server is the only application in Go.
        assert all("coredns" in line for line in log.splitlines() if "goroutines" in line), log
    release.cluster.kubectl("-n=shop", "delete", "pod", "tls", "--wait=false")


def test_an_open_port_forward_is_no_incident(release, shop, undisturbed):
    port = free_port()
    forward = "-n=stitch", "port-forward", "service/stitch", f"{port}:7500"
    with running([*release.cluster.command("kubectl"), *forward], stdout=subprocess.DEVNULL):
        eventually(lambda: listening(port), "the forward")
        with socket.create_connection(("127.0.0.1", port)):
            for _ in range(6):
                time.sleep(10)
                why = release.ask("why")[0]
                assert set(why["entries"]) == {"shop/front/web", "shop/store"}, why
                assert why["state"] != "hang" and not why["hung"], why
    assert [one for one in release.ask("incidents") if not one["entry"].startswith("shop/")] == []


def test_why_names_a_slow_pod_on_another_node(release, shop, undisturbed):
    (pod,) = release.cluster.get("-n=shop", "pods", "-l=app=store")["items"]
    slow = f"busybox wget -qO- http://{pod['status']['podIP']}:8000/slow?"
    release.cluster.nodes[2].run(slow + "1")

    def named():
        causes = json.loads(command(release, "why", "--json"))["causes"]
        return [(one["host"], one["tier"], one["kind"]) for one in causes[:1]]

    try:
        eventually(lambda: named() == [("node-2", "shop/store", "sleep")], "the verdict", 180)
    finally:
        release.cluster.nodes[2].run(slow + "0")


def test_etcd_is_restarted_without_a_crash_and_ready_only_in_a_majority(
    release, chart, undisturbed
):
    before = lives(release, "etcd")
    release.upgrade(chart)  # The manual's second step.
    assert not before.keys() & lives(release, "etcd").keys()
    assert list(lives(release, "etcd").values()) == [0] * 3

    def evict(name):
        body = json.dumps(
            {"kind": "Eviction", "apiVersion": "policy/v1", "metadata": {"name": name}}
        )
        path = f"/api/v1/namespaces/stitch/pods/{name}/eviction"
        call = [*release.cluster.command("kubectl"), "create", f"--raw={path}", "-f=-"]
        return subprocess.run(call, input=body, text=True, capture_output=True).returncode == 0

    eventually(lambda: evict("stitch-etcd-0"), "the first eviction")
    eventually(lambda: evict("stitch-etcd-1"), "the second eviction")
    # The two that are left are a majority already.
    release.kubectl("exec", "stitch-etcd-0", "--", *probe_of(release))
    release.settle()
    assert list(lives(release, "etcd").values()) == [0] * 3


def probe_of(release):
    pod = release.pods("etcd")["stitch-etcd-0"]
    return pod["spec"]["containers"][0]["readinessProbe"]["exec"]["command"]


def test_stitchers_are_added_and_removed_by_one_value(release, chart, undisturbed):
    before = members(release)
    release.upgrade(chart, "--set=stitcher.replicas=5")
    assert len(members(release)) == 5
    release.upgrade(chart, "--set=stitcher.replicas=3")
    assert len(release.status()["nodes"]) == 3
    assert members(release) == before
    assert list(lives(release, "stitcher").values()) == [0] * 3


def test_a_pod_that_is_drained_by_hand_joins_again(release, undisturbed):
    before = members(release)
    command(release, "drain", before["stitch-stitcher-1"])
    old = before["stitch-stitcher-1"]
    eventually(lambda: members(release).get("stitch-stitcher-1", old) != old, "a new stitcher")
    release.settle()
    assert restarts(release.pods("stitcher")["stitch-stitcher-1"]) == 1


def test_disks_grow_by_one_value(release, chart, undisturbed):
    before = members(release)
    release.upgrade(chart, "--set=stitcher.diskGiB=25")
    assert members(release) == before
    assert {node["disk_limit"] for node in release.status()["nodes"]} == {25 * 900 << 20}
    claims = release.cluster.get("-n=stitch", "pvc", "-l=app.kubernetes.io/component=stitcher")
    assert {one["spec"]["resources"]["requests"]["storage"] for one in claims["items"]} == {"25Gi"}


def test_a_collector_gets_a_place_on_a_full_node_and_its_absence_is_told(release, shop):
    cluster, began = release.cluster, time.time_ns()
    filler = pod_spec("idle", "filler", 2) | {"terminationGracePeriodSeconds": 1}
    filler["containers"][0] |= {"image": "local.test/pause:1", "args": []}
    filler["containers"][0]["resources"] = {"requests": {"cpu": "200m"}}
    # Of a lower priority than the shop, so that they are the ones to give way.
    cluster.create("PriorityClass", {"name": "low"}, "scheduling.k8s.io/v1", value=-1)
    for number in range(10):
        metadata = {"name": f"filler-{number}", "namespace": "shop", "labels": {"app": "filler"}}
        cluster.create("Pod", metadata, spec=filler | {"priorityClassName": "low"})
    old = collector_on(release, "node-2")["metadata"]
    assert old["name"] and collector_on(release, "node-2")["spec"]["priority"] >= 2 * 10**9
    release.kubectl("delete", "pod", old["name"])
    release.settle()
    fillers = cluster.get("-n=shop", "pods", "-l=app=filler")["items"]
    assert not all("nodeName" in pod["spec"] for pod in fillers)
    cluster.kubectl("-n=shop", "delete", "pods", "-l=app=filler", "--wait=false")

    missed = [one for one in shop.unseen() if one.wall_ns > began]
    assert missed and {one.host for one in missed} == {"node-2"}
    span = f"--range={began // 10**9}..{missed[-1].wall_ns // 10**9 + 3}"
    told = command(release, "services", span, stderr=subprocess.STDOUT)
    assert "node-2" in told, told


def test_a_collector_that_cannot_trace_is_never_ready_and_stops_the_update(release, chart, shop):
    before = lives(release, "collector")
    release.helm(
        "upgrade", "stitch", chart, "--reuse-values", "--set=collector.capabilities={KILL}"
    )

    def crashed():
        new = [
            one
            for one in release.pods("collector").values()
            if one["metadata"]["uid"] not in before
        ]
        assert not any(map(is_ready, new))
        return any(restarts(pod) >= 2 for pod in new)

    try:
        eventually(crashed, "the new collector to fail")
        assert len(before.keys() & lives(release, "collector").keys()) == 1
    finally:
        release.helm("rollback", "stitch")
        release.settle()
    shop.unseen()


def test_a_collector_outlasts_the_applications_at_a_shutdown(release, shop):
    node = release.cluster.nodes[2]
    boot = node.boot_id()
    began = time.time_ns()
    # It goes on calling the store, which its Service no longer would.
    (pod,) = release.cluster.get("-n=shop", "pods", "-l=app=store")["items"]
    call = f"timeout 5 busybox wget -qO- http://{pod['status']['podIP']}:8000/last"
    release.cluster.nodes[1].run(f"(while {call}; do sleep 0.5; done) >/dev/null 2>&1 &")
    node.run("(sleep 1; systemctl reboot) >/dev/null 2>&1 &")
    eventually(lambda: node.boot_id() != boot, "the reboot")
    node.await_ready()
    for namespace in "shop", "stitch":
        ended = "--field-selector=status.phase!=Running,status.phase!=Pending"
        release.cluster.kubectl(f"-n={namespace}", "delete", "pods", ended)
    release.settle()
    shop.await_open()

    missed = shop.unseen()
    last = [one for one in shop.served if one.path == "/last"]
    assert max(one.wall_ns for one in last) > began + 4 * SLACK
    assert not set(last) & set(missed)
    assert release.ask("audit")[0]["missing"] == []


def test_a_deleted_node_is_retired_and_a_new_one_takes_its_name(release, shop):
    cluster = release.cluster
    (old,) = (key for key, name in open_hosts(release).items() if name == "node-2")
    shop.switch_off(2)
    died = time.time_ns()
    cluster.kubectl("delete", "node", "node-2")
    eventually(lambda: (release.status()["final_before_ns"] or 0) > died + SLACK, "final results")
    assert time.time_ns() - died > 90 * 10**9
    assert f'retired "node-2" ({old})' in release.kubectl("logs", "deployment/stitch-watcher")

    cluster.add_nodes(2)
    eventually(lambda: collector_on(release, "node-2"), "a pod for the new node")
    release.settle()
    shop.await_open()
    assert sorted(open_hosts(release).values()) == ["node-1", "node-2"]
    assert old not in open_hosts(release)
    traced = time.time_ns()
    time.sleep(15)
    assert [one for one in shop.unseen() if one.wall_ns > traced] == []
    assert any(one.host == "node-2" and one.wall_ns > traced for one in shop.served)
