"""What a collector takes from its cluster, and what it tells it besides events."""

import contextlib
import ctypes
import http.client
import json
import mmap
import os
import re
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest
from tracing import wait_blocked

import lab.overhead
from lab.rig.cluster import Cluster
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until
from tests.known.mark import expect, known_bug

CONTAINER = "unshare", "--pid", "--fork", "--kill-child"
SYS_READ, SYS_BPF, GET_MAP = 0, 321, 14
SERVER = """
import http.server
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n")
server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
server.serve_forever()
"""


@pytest.fixture
def stack(cgroup):
    """It ends before the cgroups are removed."""
    with contextlib.ExitStack() as stack:
        yield stack


def start(stack, *command, **options):
    process = stack.enter_context(subprocess.Popen(list(map(str, command)), **options))
    stack.callback(process.kill)
    return process


def serve(stack):
    server = start(stack, sys.executable, "-c", SERVER, stdout=subprocess.PIPE)
    server.port = int(server.stdout.readline())
    return server


def collect(stack, cluster, host, *flags, **options):
    log = cluster.data / f"{host}.log"
    names = f"--cluster={cluster.address}", f"--host={host}", f"--spool={cluster.data / host}"
    errors = stack.enter_context(log.open("w"))
    collector = start(stack, STITCH, "collect", *names, *flags, stderr=errors, **options)
    wait_until(lambda: "tracing as" in log.read_text(), "the collector")
    return collector


def visit(server, path, times=1):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", server.port)) as connection:
        for _ in range(times):
            connection.request("GET", path)
            connection.getresponse().read()
            time.sleep(0.02)


def stop(*collectors):
    for collector in collectors:
        collector.terminate()
    assert [collector.wait() for collector in collectors] == [0] * len(collectors)


def use_up_ids(collector):
    """Sets the count in its kernel side's variables."""

    def ask(*words):
        return json.loads(subprocess.check_output(["/usr/sbin/bpftool", "-j", *map(str, words)]))

    proc = Path(f"/proc/{collector.pid}")
    ids = subprocess.getoutput(f"grep -sh map_id {proc}/fdinfo/*").split()[1::2]
    maps = (ask("map", "show", "id", number) for number in ids)
    table = next(one for one in maps if one.get("name", "").endswith(".bss"))
    types = ask("btf", "dump", "id", table["btf_id"])["types"]
    named = {one["name"]: one for one in types}
    places = {one["type_id"]: one["offset"] for one in named[".bss"]["vars"]}
    request = struct.pack("III", table["id"], 0, 0)
    with open(ctypes.CDLL(None).syscall(SYS_BPF, GET_MAP, request, len(request))) as file:
        with mmap.mmap(file.fileno(), table["bytes_value"]) as memory:
            struct.pack_into("Q", memory, places[named["last_id"]["id"]], 4_000_000_001)


def test_a_collector_that_has_used_up_its_ids_goes_on_in_a_new_stream(stack, tmp_path):
    cluster, server = stack.enter_context(Cluster(tmp_path, nodes=1)), serve(stack)
    collector = collect(stack, cluster, "web", "--pid", server.pid)
    visit(server, "/orders")
    use_up_ids(collector)
    log = cluster.data / "web.log"
    wait_until(lambda: collector.poll() or log.read_text().count("tracing as") == 2, "a new stream")
    visit(server, "/items")
    stop(collector)
    cluster.settle()
    assert {one["endpoint"] for one in cluster.lines("requests")} == {"GET /orders", "GET /items"}


def test_every_answer_names_the_time_between_a_clean_stop_and_the_next_start(stack, tmp_path):
    cluster, server = stack.enter_context(Cluster(tmp_path, nodes=1)), serve(stack)
    for _ in range(2):
        collector = collect(stack, cluster, "web", "--pid", server.pid)
        visit(server, "/orders", 20)
        stop(collector)
        visit(server, "/orders", 150)
    (unwatched,) = cluster.settle()["unwatched"]
    assert unwatched["host"] == "web" and unwatched["to_ns"] - unwatched["from_ns"] >= 3e9
    for question in "services", "why", "requests", "profile", "windows", "incidents":
        words = STITCH, question, f"--cluster={cluster.address}", "--range=-1m..now"
        assert "web had no collector" in subprocess.check_output(
            words, stderr=subprocess.STDOUT, text=True
        ), question


@pytest.mark.parametrize("dies", [False, True])
def test_an_endpoints_id_is_shared_by_a_cluster_and_confirms_no_guess(stack, tmp_path, dies):
    ours, theirs = (stack.enter_context(Cluster(tmp_path / name, nodes=1)) for name in "ab")
    first, second = serve(stack), serve(stack)
    hosts = (ours, "web-1", first), (ours, "web-2", second), (theirs, "web-1", first)
    collectors = [collect(stack, at, host, "--pid", server.pid) for at, host, server in hosts]
    for cluster, host, _ in hosts:
        wait_until((cluster.data / host / "secret").exists, "the secret")
    assert (ours.data / "web-1/secret").stat().st_mode & 0o077 == 0
    for server in first, second:
        visit(server, "/shops/alice")
    stop(*collectors)
    ours.settle()

    # A collector stops or dies, and its successor starts while the stitcher is away.
    if dies:
        doomed = collect(stack, ours, "web-1", "--pid", first.pid)
        doomed.kill()
        doomed.wait()
    ours.nodes[0].kill()
    successor = collect(stack, ours, "web-1", "--pid", first.pid)
    visit(first, "/shops/alice")
    time.sleep(0.3)
    ours.nodes[0].start()
    wait_until(lambda: not list(ours.data.glob("web-1/*.batches")), "an empty spool")
    stop(successor)
    ours.settle(), theirs.settle()

    ids = [request["endpoint"] for request in ours.lines("requests")]
    (other,) = theirs.lines("requests")
    assert ids == [ids[0]] * 3 and ids[0] != other["endpoint"]
    assert re.fullmatch(r"GET /shops/\* #[0-9a-f]{16}", ids[0])
    for asked in ids[0], ids[0][-16:]:
        assert len(ours.lines("requests", "--endpoint", asked)) == 3
    with pytest.raises(RuntimeError, match="no request had the endpoint"):
        ours.lines("requests", "--endpoint", "GET /shops/alice")


@known_bug("a collector that has never reached its cluster lacks the key for ids")
def test_a_new_host_that_starts_in_an_outage_has_ids(stack, tmp_path):
    cluster = stack.enter_context(Cluster(tmp_path / "cluster", nodes=1))
    server = serve(stack)
    cluster.nodes[0].kill()
    collector = collect(stack, cluster, "web-1", "--pid", server.pid)
    visit(server, "/shops/alice")
    wait_until(lambda: list(cluster.data.glob("web-1/*.batches")), "spooled batches")
    cluster.nodes[0].start()
    wait_until(lambda: not list(cluster.data.glob("web-1/*.batches")), "an empty spool")
    stop(collector)
    cluster.settle()
    (request,) = cluster.lines("requests")
    expect(request.get("endpoint"), request)


def test_a_reader_asks_by_name_for_an_endpoint_that_holds_no_users_text(stack, tmp_path):
    cluster = stack.enter_context(Cluster(tmp_path / "cluster", nodes=1))
    server = serve(stack)
    collector = collect(stack, cluster, "web-1", "--pid", server.pid)
    wait_until((cluster.data / "web-1/secret").exists, "the secret")
    for path in "/checkout", "/accounts/1234/refund", "/alice", "/wiki/alice":
        visit(server, path)
    stop(collector)
    cluster.settle()
    for name in "GET /checkout", "GET /accounts/*/refund":
        assert len(cluster.lines("requests", "--endpoint", name)) == 1
    for name in "GET /alice", "GET /wiki/alice":
        with pytest.raises(RuntimeError, match="no request had the endpoint"):
            cluster.lines("requests", "--endpoint", name)
    assert len({request["endpoint"] for request in cluster.lines("requests")}) == 4


def test_a_process_that_enters_a_second_scope_is_traced_once(stack, tmp_path, cgroup):
    cluster = stack.enter_context(Cluster(tmp_path / "cluster", nodes=1))
    server, left, right = serve(stack), cgroup("pids", "left"), cgroup("pids", "right")
    by_pid = collect(stack, cluster, "by-pid", "--pid", server.pid)
    others = [
        collect(stack, cluster, one.name.split("-")[-1], "--cgroup", one) for one in (left, right)
    ]
    wait_until(lambda: len(cluster.json("status")["hosts"]) == 3, "all collectors")
    phases = []

    def phase(settling=125):
        visit(server, "/", settling)
        begin = time.time_ns()
        visit(server, "/", 10)
        phases.append((begin, time.time_ns()))

    phase()
    (left / "cgroup.procs").write_text(str(server.pid))
    phase(0)
    stop(by_pid)
    phase(25)
    (right / "cgroup.procs").write_text(str(server.pid))
    phase()
    stop(*others)
    cluster.settle()
    requests = cluster.lines("requests")
    slack = 10_000_000
    hosts = [
        [r["hops"][0]["host"] for r in requests if begin - slack < r["start_ns"] < end - slack]
        for begin, end in phases
    ]
    assert hosts == [[host] * 10 for host in ("by-pid", "by-pid", "left", "right")]
    assert "left to another collector" in (cluster.data / "left.log").read_text()


def test_status_counts_the_switches_that_the_kernel_did_not_report(stack, tmp_path):
    source, library = Path(lab.overhead.__file__).with_name("switch.c"), tmp_path / "switch.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", source, "-o", library], check=True)
    cluster = stack.enter_context(Cluster(tmp_path / "cluster", nodes=1))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    # It never sleeps again, and makes too few calls to fill a ring, which would be a gap.
    spin = """import os
while input() == "rest": print(flush=True)
print(flush=True)
while True: sum(range(9999)), os.getppid()"""
    worker = start(stack, sys.executable, "-c", spin, **pipes)
    environment = os.environ | {"LD_PRELOAD": str(library)}
    collector = collect(stack, cluster, "web", "--pid", worker.pid, env=environment, **pipes)

    def tell(process, text):
        process.stdin.write(text)
        assert process.stdout.read(1)

    for _ in range(10):
        tell(worker, b"rest\n")
        wait_blocked(worker.pid, SYS_READ)
        time.sleep(0.05)
    # The programs are off their tracepoints when the worker wakes.
    tell(collector, b"0")
    tell(worker, b"work\n")
    tell(collector, b"1")
    wait_until(lambda: any(h["missed_switches"] for h in cluster.json("status")["hosts"]), "it", 20)
    assert "missed switches" in cluster.run("status")


def test_a_collector_in_a_container_is_refused_beside_its_nodes(stack, tmp_path):
    cluster = stack.enter_context(Cluster(tmp_path / "cluster", nodes=1))
    collect = f"{STITCH} collect --cluster={cluster.address} --ring-size=256K"
    script = (
        f"{collect} --host=node --spool={tmp_path}/node & read go;"
        f"{' '.join(CONTAINER)} --mount-proc {collect} --host=pod --spool={tmp_path}/pod; kill $!"
    )
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    node = start(stack, *CONTAINER, "--mount-proc", "sh", "-c", script, **pipes)
    wait_until(lambda: cluster.json("status")["hosts"], "the node's collector")
    assert 'of host "node", already sends' in node.communicate("go\n", timeout=60)[1]


def test_collectors_in_two_containers_that_see_one_proc_both_run(stack, tmp_path):
    cluster = stack.enter_context(Cluster(tmp_path / "cluster", nodes=1))
    for count, host in enumerate("ab", 1):
        names = f"--cluster={cluster.address}", f"--host={host}", f"--spool={tmp_path / host}"
        start(stack, *CONTAINER, STITCH, "collect", *names, "--", "sleep", "600")
        wait_until(lambda count=count: len(cluster.json("status")["hosts"]) == count, host)


def test_a_second_collector_of_a_daemon_exits_and_holds_up_no_window(stack, tmp_path):
    cluster = stack.enter_context(Cluster(tmp_path / "cluster", nodes=1))
    daemon = "(timeout 120 sh -c 'echo $$; while :; do sleep 0.1; done' &); exec sleep 120"
    first = collect(stack, cluster, "first", "--", "sh", "-c", daemon, stdout=subprocess.PIPE)
    pid = int(first.stdout.readline())
    stack.callback(os.kill, pid, signal.SIGKILL)
    stack.callback(first.terminate)
    wait_until((cluster.data / "first/secret").exists, "the secret")
    since = time.time_ns()
    wait_until(
        lambda: (cluster.json("status")["final_before_ns"] or 0) > since + 2 * 10**9, "its claim"
    )
    assert collect(stack, cluster, "second", "--pid", pid).wait(60) == 1
    assert "already traces" in (cluster.data / "second.log").read_text()
    exited = time.time_ns()
    wait_until(lambda: cluster.json("status")["final_before_ns"] > exited, "the seal")


def test_a_refused_collector_finishes_the_stream_in_its_spool(stack, tmp_path, cgroup):
    cluster = stack.enter_context(Cluster(tmp_path / "cluster", nodes=1))
    scope = "--cgroup", cgroup("pids")
    collect(stack, cluster, "first", *scope)
    wait_until(lambda: cluster.json("status")["hosts"], "the first collector")
    cluster.nodes[0].kill()
    killed = collect(stack, cluster, "second", *scope)
    wait_until(lambda: list(cluster.data.glob("second/*.batches")), "a spool")
    killed.kill()
    killed.wait()
    refused = collect(stack, cluster, "second", *scope)
    cluster.nodes[0].start()
    assert refused.wait(60) == 1
    assert not list(cluster.data.glob("second/*.batches"))
    exited = time.time_ns()
    wait_until(lambda: (cluster.json("status")["final_before_ns"] or 0) > exited, "the seal")
