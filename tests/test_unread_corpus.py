"""Strips the corpus's frames, as if no message could be read. What that costs must be marked."""

import json
import tarfile

import pytest

from lab.corpus.case import CORPUS, SCORES, find_cases
from lab.grade.product import Source
from lab.grade.report import grade
from lab.grade.truth import Truth
from lab.rig.programs import STITCH_LAB, output

CASES = {name: path for name, path in find_cases(CORPUS).items() if name.startswith("scenarios/")}
STORED = json.loads((CORPUS / SCORES).read_text())
# Still `likely` and wrong: a loop's guess with no rival in sight, where frames named the request.
UNMARKED = {
    "scenarios/asyncio_fan_out": 2,
    "scenarios/gunicorn_greenlets": 2,
    "scenarios/node_timer_in_its_own_trace": 9,
    "scenarios/node_varies_its_calls_traced": 5,
    "scenarios/plan_gevent_queues_a_job": 2,
    "scenarios/python_grpc_streams": 3,
}


@pytest.mark.parametrize("name", CASES)
def test_no_more_wrong_graphs_go_unmarked_for_want_of_frames(name, tmp_path):
    with tarfile.open(CASES[name]) as archive:
        archive.extractall(tmp_path)
    folder = tmp_path / "recordings"
    for path in list(folder.glob("*.stitch")):
        output(STITCH_LAB, "distort", path, tmp_path / path.name, "--without-frames")
        (tmp_path / path.name).replace(path)
    report = grade(Truth.load(folder), Source("--input", str(folder)))
    counts = report.counts
    assert counts["requests"] and not counts["complete"] and not counts["wrong_proven"]
    more = counts["false_undoubted"] - STORED[name].get("false_undoubted", 0)
    assert more <= UNMARKED.get(name, 0), report.graph_line()
