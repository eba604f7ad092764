"""Runs the scripts in the folders beside this file. Each guards against a bug that was mended."""

import pytest

from tests.live.support.runner import SLOW, judge, run_script, scripts_beside

QUICK = {
    "clusters/one_name_thrice",
    "disks/lone_full_disk",
    "disks/records_fill_the_disk",
    "estates/stray_calls",
    "graphs/statements",
    "readers/export_beside_a_late_host",
    "readers/time_of_day_and_zone",
    "readers/why_tier_long_range",
}
SCRIPTS = [
    pytest.param(name, marks=[] if name in QUICK else [SLOW])
    for name in scripts_beside(__file__)
    if not name.startswith("drills/")
]


@pytest.mark.parametrize("name", SCRIPTS)
def test_script(request, tracing_works, name):
    judge(run_script(request.node, name))
