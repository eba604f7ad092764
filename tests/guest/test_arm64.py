"""What is particular to arm64. `make arm64-guests` runs these."""

import subprocess
import tarfile
from contextlib import suppress

import pytest

from lab.corpus.case import CORPUS
from lab.guest.boot import ARM64, MACHINE
from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet, differences
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until
from tests.collector.tracing import Trace

pytestmark = pytest.mark.skipif(MACHINE is not ARM64, reason="needs the build for arm64")

EMULATED = ["qemu-aarch64", "-L", str(ARM64.root), str(ARM64.program)]
CASES = sorted(CORPUS.glob("*/*.tar.xz"))

# The emulator has too few for a stitcher's threads, which use them only to watch their memory.
NO_TIMERS = "".join(
    f"int timer_{verb}() {{ return 0; }}" for verb in ("create", "settime", "delete")
)

# Every call returns its first argument, and many are preempted on their way back.
WRITERS = """
import os
os.dup2(os.open("/dev/null", os.O_WRONLY), 77)
os.sched_setaffinity(0, {0})
child = os.fork()
for _ in range(20000):
    os.write(77, bytes(77))
if child:
    os.wait()
"""


def test_a_result_that_equals_the_first_argument_is_no_new_call(guest):
    (guest.folder / "writers.py").write_text(WRITERS)
    with guest.record() as recording:
        guest.run("python3 writers.py")
    trace = Trace(recording.path)
    ends = [e for e in trace.find(type="exit", op="write") if e["value"] == 77]
    assert len(ends) == 40000
    entries = len(trace.find(type="enter", op="write"))
    assert entries - len(trace.find(type="exit", op="write")) in (0, 1)


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name.partition(".")[0])
def test_both_kinds_of_machine_give_the_same_digests_and_verdicts(case, tmp_path):
    with tarfile.open(case) as archive:
        archive.extractall(tmp_path)
    for question in "windows", "why":
        words = question, "--json", f"--input={tmp_path}/recordings"
        ours, theirs = (
            subprocess.run([*program, *words], capture_output=True).stdout
            for program in ([STITCH], EMULATED)
        )
        assert ours == theirs
        assert ours or question == "why"


def answers(cluster, node):
    with suppress(RuntimeError):
        return cluster.json("audit", node=node)


def test_stitchers_of_both_kinds_share_a_cluster_and_each_others_folders(tmp_path):
    """The emulator cannot tell who calls without TLS."""
    recordings, certs, timers = tmp_path / "recordings", tmp_path / "certs", tmp_path / "timers.so"
    Fleet(hosts=12, seconds=4, seed=3, rate=50_000, start=1767225600).record(recordings)
    subprocess.run([STITCH, "certs", f"--output={certs}", "--http-hosts=127.0.0.1"], check=True)
    build = [*ARM64.compiler.split(), "-shared", "-w", "-xc", "-", "-o", timers]
    subprocess.run(build, input=NO_TIMERS, text=True, check=True)
    emulated = [EMULATED[0], "-E", f"LD_PRELOAD={timers}", *EMULATED[1:]]
    with Cluster(tmp_path / "cluster", 3, [f"--tls={certs}"]) as cluster:
        for arm64 in cluster.nodes[:1], cluster.nodes[1:]:
            for node in cluster.nodes:
                node.kill()
                program = emulated if node in arm64 else [STITCH]
                node.command[: node.command.index("serve")] = program
                node.start()
            cluster.client_flags = [f"--certs={certs}/reader"]
            wait_until(lambda: all(answers(cluster, node) for node in cluster.nodes), "all", 600)
            if len(arm64) == 1:
                cluster.client_flags = [f"--certs={certs}/collector"]
                cluster.json("replay", "--speed=max", str(recordings))
            cluster.client_flags = [f"--certs={certs}/reader"]
            cluster.settle(600)
            if len(arm64) == 1:
                assert arm64[0].listen in {
                    host["owner"] for host in cluster.json("status")["hosts"]
                }
            assert differences(cluster, recordings) == []
