"""Recorded incidents whose verdicts are vague. journal/lab/outside-round-four.md describes them."""

import pytest

from lab.rig.programs import ROOT, STITCH, output
from tests.known.mark import expect, known_bug


@known_bug("the verdict stops one server short of the culprit", certain=True)
@pytest.mark.parametrize(
    "name, place, culprit",
    [("sync_standby_down", "db-1", "standby"), ("expired_certificate", "app-1", "payments")],
)
def test_the_server_beyond_is_named(name, place, culprit, tmp_path):
    output("tar", "-xf", ROOT / f"tests/known/verdicts/{name}.tar.xz", "-C", tmp_path)
    sentence = output(STITCH, "why", "--input", tmp_path).splitlines()[0]
    assert place in sentence
    expect(culprit in sentence, sentence)
