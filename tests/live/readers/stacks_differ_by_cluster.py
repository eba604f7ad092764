"""`stacks` may be coarser from a cluster than from its recordings, but must have the same time."""

from collections import Counter

from tests.live.support.cluster import Cluster
from tests.live.support.script import LAB, STITCH, need, run, verdict


def by_kind(folded: str) -> Counter[str]:
    """The time under each route's kinds."""
    sums: Counter[str] = Counter()
    for line in folded.splitlines():
        sums[line.partition("]")[0]] += int(line.rpartition(" ")[2])
    return sums


flags = "--hosts=9", "--seconds=10", "--seed=3", "--rate=100000", "--start=1767225600"
run(LAB, "fleet", *flags, "--threads=2", "--output=recordings").check_returncode()
cluster = Cluster(3)
cluster.cli("replay", "--speed=max", "recordings").check_returncode()
cluster.settle()
summed = globals().get("SUMMED", by_kind)
alone = summed(run(STITCH, "stacks", "--input=recordings").stdout)
together = summed(cluster.cli("stacks").stdout)
need(alone and together, "no stacks")
verdict(alone == together, f"{len(alone - together)} of {len(alone)} sums are short")
