"""Records one play on one shape of worker, and grades its jobs."""

import argparse
from pathlib import Path

from lab.queues.estate import SHAPES
from lab.queues.grading import grade
from lab.queues.plays import PLAYS, record


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="if it exists, it is only graded")
    parser.add_argument("--shape", choices=SHAPES, default="celery")
    parser.add_argument("--play", choices=PLAYS, default="steady")
    parser.add_argument("--traced-broker", action="store_true")
    asked = parser.parse_args()
    if not asked.folder.exists():
        record(asked.folder, asked.shape, asked.play, asked.traced_broker)
    print(grade(asked.folder))


main()
