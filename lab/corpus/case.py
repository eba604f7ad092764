"""Records and scores one case. As a program, it prints a score by the build in STITCH_TEST_BIN.

A case is NAME.tar.xz, which holds a folder `recordings`. NAME is a script of tests/live, such as
graphs/hang_ups, `scenarios/` and a scenario of the suite, or `apps/` and an application of
lab/apps. A folder of the suite is a case too.
"""

import json
import resource
import subprocess
import sys
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TypedDict

from lab.corpus.apps import record_app, score_app
from lab.corpus.scripts import last_line, run_live, run_recorded
from lab.grade.product import Source
from lab.grade.report import grade
from lab.grade.rules import score_rules
from lab.grade.truth import Truth
from lab.rig.programs import ROOT, STITCH, STITCH_LAB
from lab.suite.job import Job
from lab.suite.scenario import SCENARIOS, Purpose

CORPUS = ROOT / "tests/corpus"
SUFFIX = ".tar.xz"
SCORES = "scores.json"
SEED = 1


class Score(TypedDict):
    counts: dict[str, int]  # Those of a Report, `judged`, `held`, `cpu_ms` and each RULE:COUNT.
    detail: str


def find_cases(corpus: Path) -> dict[str, Path]:
    packed = {str(p.relative_to(corpus))[: -len(SUFFIX)]: p for p in corpus.rglob(f"*{SUFFIX}")}
    runs = {f"scenarios/{p.parent.name}": p.parent for p in corpus.glob("*/recorded")}
    return dict(sorted((packed | runs).items()))


def record(name: str, corpus: Path) -> str:
    """Needs root. A script is stored only if it says the same of its recordings as it did live."""
    group, _, scenario = name.partition("/")
    with TemporaryDirectory() as scratch:
        recordings = Path(scratch, "recordings")
        if group == "scenarios":
            said = Job(scenario, SEED, recordings).run().graph_line()
        elif group == "apps":
            said = record_app(scenario, Path(scratch))
        else:
            said = last_line(run_live(name, Path(scratch), 300))
            again = (
                last_line(run_recorded(name, Path(scratch)))
                if any(recordings.glob("*.stitch"))
                else "nothing"
            )
            if again != said:
                raise RuntimeError(f"live it says: {said}\nbut of its recordings: {again}")
        (corpus / group).mkdir(parents=True, exist_ok=True)
        with tarfile.open(corpus / f"{name}{SUFFIX}", "w:xz") as archive:
            for pattern in "*.stitch", "*.truth.jsonl", "facts.txt":
                for path in sorted(recordings.glob(pattern)):
                    archive.add(path, f"recordings/{path.name}")
    return said


def _cpu_ms(recordings: Path) -> int:
    """Of slicing and joining them."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    subprocess.run([STITCH, "audit", f"--input={recordings}"], capture_output=True, check=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return round(1000 * (after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime))


def _score_scenario(scenario: str, recordings: Path) -> Score:
    report = grade(Truth.load(recordings), Source("--input", str(recordings)))
    if b"links" in subprocess.check_output([STITCH_LAB, "--help"]).split():  # From 0.4.0 on.
        report.counts.update(
            {":".join(key): count for key, count in score_rules(recordings).items()}
        )
    if SCENARIOS[scenario].purpose is Purpose.PATTERN:
        return Score(counts=dict(report.counts), detail=report.graph_line())
    counts = dict(report.counts, judged=1, held=int(report.verdict.right))
    return Score(counts=counts, detail=f"{report.graph_line()}; {report.verdict_line()}")


def score(name: str, path: Path) -> Score:
    group, _, run = name.partition("/")
    with TemporaryDirectory() as scratch:
        recordings = path if path.is_dir() else Path(scratch, "recordings")
        if not path.is_dir():
            with tarfile.open(path) as archive:
                archive.extractall(scratch)
        if group == "scenarios":
            result = _score_scenario(run.partition("-")[0], recordings)
        elif group == "apps":
            counts, detail = score_app(run, recordings)
            result = Score(counts=counts, detail=detail)
        else:
            done = run_recorded(name, Path(scratch))
            result = Score(
                counts={"judged": 1, "held": int(done.returncode == 0)}, detail=last_line(done)
            )
        result["counts"]["cpu_ms"] = _cpu_ms(recordings)
    return result


if __name__ == "__main__":
    print(json.dumps(score(sys.argv[1], Path(sys.argv[2]))))
