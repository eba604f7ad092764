"""Under a second of two systems whose hosts were all traced. Every request enters at gw1."""

import json
import tarfile
from pathlib import Path

from tests.live.support.script import STITCH, run, verdict


def judge_graphs(system, hops):
    """Each request of that system has one of those numbers of hops."""
    with tarfile.open(Path(__file__).with_name("estates.tar.xz")) as archive:
        archive.extractall()
    listed = run(STITCH, "requests", "--json", f"--input={system}")
    listed.check_returncode()
    requests = map(json.loads, listed.stdout.splitlines())
    whole = [r for r in requests if r["hops"][0]["host"] == "gw1" and not r["doubts"]]
    wrong = sum(len(request["hops"]) not in hops for request in whole)
    said = f"{wrong} of {len(whole)} complete graphs have a wrong number of hops"
    verdict(not wrong and len(whole) > 100, said)
