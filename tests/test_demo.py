"""`make demo`, from the kernel and from the recording that ships."""

import subprocess
import sys

import pytest

from lab.rig.programs import ROOT


def verdict(*flags):
    """The demonstration itself fails unless the application's log bears its verdict out."""
    done = subprocess.run(
        [sys.executable, "-m", "lab.demo", *flags],
        cwd=ROOT,
        capture_output=True,
        text=True,
        timeout=600,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    assert ("Replaying" in done.stderr) == ("--replay" in flags)
    return done.stdout.splitlines()[0]


@pytest.mark.slow
@pytest.mark.parametrize(
    "seed, host, holder", [(2, "ledger-2", "compactor"), (3, "order-1", "rates-refresh")]
)
def test_the_live_demo_names_the_lock_and_its_holder(tracing_works, seed, host, holder):
    sentence = verdict(f"--seed={seed}", f"--culprit={host}")
    assert host in sentence and holder in sentence and "lock" in sentence


def test_the_replayed_demo_names_the_holder():
    assert "compactor" in verdict("--replay")
