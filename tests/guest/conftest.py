"""Tests of the packaged collector on the kernels that users run. See lab/guest.

Each test boots a guest of its own for each kernel, which takes one core. Booting and loading the
collector take 15 s, so let one test show several things.
"""

import os

import pytest

from lab.guest import KERNELS, Guest


@pytest.fixture(params=KERNELS)
def guest(request, tmp_path):
    if os.geteuid() != 0:
        stop = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        stop("sharing folders with a guest needs root")
    with Guest(request.param, tmp_path) as booted:
        yield booted
