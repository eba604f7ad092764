"""Compares two builds on the corpus, records cases, or stores this build's scores for the tests."""

import argparse
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.corpus.case import CORPUS, SCORES, Score, find_cases, record
from lab.corpus.compare import CLAIMS, GUARDED, Scores, changes, comparison
from lab.rig.programs import BIN, ROOT


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m lab.corpus", description=__doc__)
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--corpus", type=Path, default=CORPUS, help="or a folder of the suite")
    common.add_argument("--only", default="", help="a pattern for the names of cases")
    common.add_argument("--jobs", type=int, default=4)
    verbs = parser.add_subparsers(dest="verb", required=True)
    compare = verbs.add_parser("compare", parents=[common])
    compare.add_argument("old", type=Path, help="a folder of programs")
    compare.add_argument("new", type=Path, nargs="?", default=BIN)
    verbs.add_parser("record", parents=[common]).add_argument(
        "names", nargs="*", help="by default, all that it has"
    )
    verbs.add_parser("accept", parents=[common])
    return parser.parse_args()


def score_all(programs: Path, cases: dict[str, Path], pool: ThreadPoolExecutor) -> Scores:
    def score(name: str) -> Score:
        command = [sys.executable, "-m", "lab.corpus.case", name, str(cases[name])]
        variables = os.environ | {"STITCH_TEST_BIN": str(programs.resolve())}
        result: Score = json.loads(subprocess.check_output(command, cwd=ROOT, env=variables))
        return result

    return dict(zip(cases, pool.map(score, cases)))


def record_all(names: list[str], corpus: Path, pool: ThreadPoolExecutor) -> int:
    futures = {name: pool.submit(record, name, corpus) for name in names}
    for name, future in futures.items():
        error = future.exception()
        print(f"{name}: NOT STORED: {error}" if error else f"{name}: {future.result()}", flush=True)
    return any(future.exception() for future in futures.values())


def accept(scores: Scores, path: Path) -> None:
    stored = json.loads(path.read_text()) if path.exists() else {}
    for name, score in scores.items():
        stored[name] = {
            key: count
            for key, count in sorted(score["counts"].items())
            if count and key in (*GUARDED, *CLAIMS)
        }
    lines = (f"  {json.dumps(name)}: {json.dumps(stored[name])}" for name in sorted(stored))
    path.write_text("{\n" + ",\n".join(lines) + "\n}\n")


def main() -> int:
    options = parse_options()
    corpus = options.corpus.resolve()
    cases = {
        name: path for name, path in find_cases(corpus).items() if re.search(options.only, name)
    }
    with ThreadPoolExecutor(options.jobs) as pool:
        if options.verb == "record":
            return record_all(options.names or list(cases), corpus, pool)
        if not cases:
            sys.exit(f"{corpus} has no such case")
        if options.verb == "accept":
            accept(score_all(BIN, cases, pool), corpus / SCORES)
            return 0
        old, new = (score_all(programs, cases, pool) for programs in (options.old, options.new))
    print(comparison(old, new))
    return any(changes(old[name]["counts"], new[name]["counts"], -1) for name in cases)


if __name__ == "__main__":
    sys.exit(main())
