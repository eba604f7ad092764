"""Short runs of the applications in lab/apps, as cases."""

import argparse
from pathlib import Path

from lab.apps import play
from lab.apps.catalogue import APPLICATIONS
from lab.apps.grading import grade

INCIDENTS = {
    "mediawiki": "opcache_off",
    "gitea": "lost_index",
    "solr": "commit_storm",
    "superset": "audit_lock",
}


def score_app(name: str, recordings: Path) -> tuple[dict[str, int], str]:
    report = grade(APPLICATIONS[name], recordings)
    calm = report.calm
    held = [not calm.alarms, not calm.elsewhere, calm.counts_match, calm.p99_matches]
    told = [str(calm), *calm.alarms]
    for graded in report.incidents.values():
        held += [graded.grade in ("fixable", "vague"), graded.grade == "fixable"]
        told.append(f"{graded.grade}: {graded.verdict}")
    return {"judged": len(held), "held": sum(held)}, "; ".join(told)


def record_app(name: str, folder: Path) -> str:
    parser = argparse.ArgumentParser()
    play.add_options(parser)
    play.record(
        name, folder, parser.parse_args(["--calm=25", "--incident=12", "--only", INCIDENTS[name]])
    )
    return score_app(name, folder / "recordings")[1]
