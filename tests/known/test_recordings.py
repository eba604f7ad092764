"""Recordings whose answers are vague. journal/lab/outside-round-four.md has the incidents."""

import json

from lab.corpus.case import CORPUS, SCORES
from tests.known.mark import expect, known_bug


@known_bug("right graphs are doubted that an earlier build called complete")
def test_the_corpus_has_as_many_complete_graphs_as_it_ever_had():
    best = {
        "scenarios/node_fan_out": 1989,
        "scenarios/node_varies_its_calls_traced": 2000,
    }
    stored = json.loads((CORPUS / SCORES).read_text())
    short = {name: most - stored[name]["undoubted"] for name, most in best.items()}
    expect(max(short.values()) <= 0, short)
