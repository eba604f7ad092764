"""Makes the benchmarks' recordings, each with its truth."""

import subprocess
from pathlib import Path

from lab.cluster import STITCH_LAB
from lab.suite import payments, proxies
from lab.suite.run import Run, flags


def fleet_command(**options: object) -> list[str]:
    return [str(STITCH_LAB), "fleet", *flags(**options)]


def simulate(folder: Path, **options: object) -> None:
    subprocess.run(fleet_command(output=folder, **options), check=True, stdout=subprocess.DEVNULL)


def record_real(folder: Path, seed: int, seconds: int) -> None:
    """Traces Debian's nginx in front of the payments application, under an uneven load."""
    with Run(folder, seed) as run:
        orders = payments.tiers(run, roles=("ledger", "order"))
        run.load(
            proxies.nginx(run, orders, workers=2), front=proxies.FRONT, rate=8000, seconds=seconds
        )
