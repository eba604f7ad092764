"""Recordings of real servers, for tests whose answers depend on timing.

On a busy machine, other work can be a greater incident than the injected one, and stitch rightly
names that. So `make test` judges a recording, and `make live` judges a new run by the same limits.
To renew a recording, delete it and run its test on a quiet machine.
"""

import tarfile
from pathlib import Path

import pytest

FORMS = ["recorded", pytest.param("live", marks=pytest.mark.slow)]
KEPT = "*.stitch", "*.truth.jsonl", "facts.json"


def unpack(name, folder, record):
    """`record(folder)` makes the recording if there is none."""
    path = Path(__file__).parent / f"{name}.tar.xz"
    if not path.exists():
        record(folder)
        with tarfile.open(path, "w:xz") as archive:
            for file in sorted(file for pattern in KEPT for file in folder.rglob(pattern)):
                archive.add(file, file.relative_to(folder))
        pytest.fail(f"{path} was missing, and has now been recorded. Run the test again")
    with tarfile.open(path) as archive:
        archive.extractall(folder)
    return folder
