"""Judges the corpus again. No case may be worse than its stored score."""

import json

import pytest

from lab.corpus.case import CORPUS, SCORES, find_cases, score
from lab.corpus.compare import changes

CASES = find_cases(CORPUS)
STORED = json.loads((CORPUS / SCORES).read_text())


@pytest.mark.parametrize("name", sorted(CASES.keys() | STORED.keys()))
def test_no_case_gets_worse(name):
    found = score(name, CASES[name])
    assert not changes(STORED[name], found["counts"], -1), found["detail"]
