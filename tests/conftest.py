import os
import subprocess

import pytest

from lab.cluster import STITCH


@pytest.fixture(scope="session")
def tracing_works():
    doctor = subprocess.run([STITCH, "doctor"], capture_output=True, text=True)
    if doctor.returncode != 0:
        stop = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        stop(f"TRACING IS NOT TESTED: BPF cannot be loaded here.\n{doctor.stdout}{doctor.stderr}")
