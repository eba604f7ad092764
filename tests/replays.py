"""A simulated fleet's recordings, asked directly or through a cluster that has taken them in."""

import json
from contextlib import contextmanager

from lab.rig.cluster import Cluster
from lab.rig.programs import STITCH, STITCH_LAB, output, run

# Results expire by age, and a stored recording only gets older.
KEEP = ["--", "--keep-graphs=36500d", "--keep-summaries=36500d"]


def stitch(*arguments, code=0):
    result = run(STITCH, *arguments, timeout=600)
    assert result.returncode == code, result.stderr
    return result.stdout if code == 0 else result.stdout + result.stderr


def lines(*arguments):
    return [json.loads(line) for line in stitch(*arguments, "--json").splitlines()]


def record_lock_incident(folder, *flags):
    """Ten seconds, with the incident from 6 to 9."""
    fleet = [STITCH_LAB, "fleet", "--seconds=10", "--seed=3", "--shape=lean", *flags]
    output(*fleet, "--output", folder)
    return folder


@contextmanager
def replayed(recordings, folder, nodes):
    with Cluster(folder, nodes, KEEP) as cluster:
        cluster.json("replay", "--speed", "max", str(recordings))
        cluster.settle()
        yield cluster
