import os
from pathlib import Path

import pytest
from tracing import Recorder, compile_workload


@pytest.fixture(scope="session", autouse=True)
def always_tracing(tracing_works):
    pass


@pytest.fixture
def record(tmp_path):
    """Starts a recorder. Without a scope among the flags, it traces the test's own process."""
    started = []

    def start(*flags, wrapper=()):
        if not {"--pid", "--cgroup", "--"} & set(flags):
            flags = (*flags, "--pid", os.getpid())
        started.append(Recorder(tmp_path / f"{len(started)}.stitch", *flags, wrapper=wrapper))
        return started[-1]

    yield start
    for recorder in started:
        recorder.process.kill()
        recorder.process.wait()


@pytest.fixture(scope="session")
def workload(tmp_path_factory):
    """The program of workload.c, for what Python cannot do."""
    return compile_workload(tmp_path_factory.mktemp("workload"))


@pytest.fixture
def cgroup():
    """Makes a cgroup in a v1 hierarchy with that mount option, or for "cgroup2" in v2."""
    made = []
    letters = str(os.getpid()).translate(str.maketrans("0123456789", "ghijklmnop"))  # No data.

    def make(option, name="a"):
        mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
        roots = [
            m[1] for m in mounts if m[2] == option or m[2] == "cgroup" and option in m[3].split(",")
        ]
        if not roots:
            pytest.skip(f"this machine has no {option} hierarchy")
        made.append(Path(roots[0], f"stitch-test-{letters}-{name}"))
        made[-1].mkdir()
        return made[-1]

    yield make
    for folder in reversed(made):
        folder.rmdir()
