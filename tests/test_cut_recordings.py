"""A recording that ends in a full disk or a kill still answers."""

import json
import os
import subprocess

import pytest

from lab.rig.cluster import Cluster
from lab.rig.processes import running
from lab.rig.programs import STITCH, STITCH_LAB, output
from lab.rig.waiting import wait_until


@pytest.fixture(scope="module")
def cut(tmp_path_factory):
    """A lock incident from 6 to 9 s. Each file ends inside a batch near 9.5 s, and one is empty."""
    folder = tmp_path_factory.mktemp("recordings")
    flags = "--hosts 6 --seconds 10 --seed 3 --shape lean --rate 12000 --start 1767225600"
    output(STITCH_LAB, "fleet", *flags.split(), f"--output={folder}")
    for file in folder.glob("*.stitch"):
        os.truncate(file, file.stat().st_size * 95 // 100)
    (folder / "never-began.stitch").touch()
    return folder


def test_the_whole_batches_give_the_verdict_and_each_cut_is_counted(cut):
    why = subprocess.run([STITCH, "why", f"--input={cut}"], capture_output=True, text=True)
    assert "compactor" in why.stdout
    assert why.stderr.count("is cut off") == 6 and "left out" in why.stderr
    audit = json.loads(output(STITCH, "audit", "--json", f"--input={cut}"))
    assert audit["balanced"] and audit["lost"]["unclean_end"] == 6


def test_a_cluster_takes_them_too(cut, tmp_path):
    with Cluster(tmp_path, nodes=1) as cluster:
        cluster.run("replay", "--speed=max", str(cut))
        audit = cluster.settle()
    assert audit["balanced"] and audit["lost"]["unclean_end"] == 6


def test_a_recorder_that_is_killed_leaves_an_answer(tracing_works, tmp_path):
    file = tmp_path / "a.stitch"
    work = "import time\nwhile True: time.sleep(0.005)"
    with running(["/usr/bin/python3", "-c", work]) as traced:
        with running([STITCH, "record", f"--output={file}", f"--pid={traced.pid}"]):
            wait_until(lambda: file.exists() and file.stat().st_size > 2000, "some batches")
    audit = json.loads(output(STITCH, "audit", "--json", f"--input={file}"))
    assert audit["acknowledged"] > 0 and audit["balanced"] and audit["lost"]["unclean_end"] == 1


def test_a_time_of_day_is_the_typists_and_on_the_day_of_the_recordings(cut):
    def starts(text, zone):
        lines = output(STITCH, "windows", "--json", f"--input={cut}", f"--range={text}", env=zone)
        return [json.loads(line)["start_ns"] / 1e9 for line in lines.splitlines()]

    expected = [1767225602, 1767225602.5]
    assert starts("00:00:02..00:00:03", {"TZ": "UTC"}) == expected
    assert starts("2026-01-01 09:00:02..09:00:03", {"TZ": "Asia/Tokyo"}) == expected
