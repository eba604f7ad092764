"""Several questions about one recording of the corpus agree with each other."""

import json
import tarfile

import pytest

from lab.corpus.case import CORPUS, SUFFIX
from lab.rig.programs import STITCH, output


@pytest.fixture
def ask(tmp_path):
    def ask(case, *words):
        with tarfile.open(CORPUS / f"{case}{SUFFIX}") as archive:
            archive.extractall(tmp_path)
        lines = output(STITCH, *words, "--json", f"--input={tmp_path}/recordings").splitlines()
        return [json.loads(line) for line in lines]

    return ask


@pytest.mark.parametrize(
    "case", ["scenarios/lock_never_released", "verdicts/hang_at_a_recordings_end"]
)
def test_a_hang_is_listed_with_the_cause_that_why_gives(ask, case):
    (why,) = ask(case, "why")
    listed = ask(case, "incidents")[0]
    assert why["causes"][0]["text"] in listed["verdict"]
