"""The chart under real kubelets. `make kubelet` runs these: see lab/kube."""

import subprocess

import pytest

from lab.rig.programs import ROOT, output

LAST_RELEASE = "661f9185"


@pytest.fixture(scope="session")
def old_packages(tmp_path_factory):
    """What `make package` wrote at the last release, and its program."""
    source = tmp_path_factory.mktemp("last-release")
    archive = subprocess.check_output(["git", "-C", ROOT, "archive", LAST_RELEASE])
    subprocess.run(["tar", "-x", "-C", source], input=archive, check=True)
    program = output(ROOT / "tools/build-release", LAST_RELEASE).strip()
    output(source / "tools/package", program, source / "dist")
    return source / "dist", program
