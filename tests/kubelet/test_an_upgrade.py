"""From the last release to this one, as its manual says, while the shop serves."""

import time

import pytest

from lab.kube.cluster import Cluster
from lab.kube.release import Release, eventually, restarts
from lab.kube.shop import Shop
from lab.rig.programs import STITCH, output

pytestmark = pytest.mark.slow


def test_an_upgrade_keeps_every_request_but_those_of_the_gap_that_it_admits(
    packages, old_packages, tmp_path
):
    old, old_program = old_packages
    version = output(STITCH, "--version").split()[1]
    with Cluster(tmp_path, *old.glob("*.oci.tar"), *packages.glob("*.oci.tar")) as cluster:
        release = Release(cluster)
        release.install(*old.glob("*.tgz"), old_program)

        def versions():
            return [host["version"] for host in release.status()["hosts"] if host["owner"]]

        eventually(lambda: len(versions()) == 2, "both collectors")
        shop = Shop(release)
        shop.open()
        time.sleep(30)

        began = time.time_ns()
        release.helm("upgrade", "stitch", *packages.glob("*.tgz"), "--reuse-values")
        release.kubectl("delete", "pods", "-l=app.kubernetes.io/component=stitcher")
        release.settle()
        eventually(lambda: versions() == [version] * 2, "the new collectors")
        settled = time.time_ns()
        time.sleep(20)

        assert all(began < one.wall_ns < settled for one in shop.unseen())
        audit = release.ask("audit")[0]
        assert sorted(gap["host"] for gap in audit["unwatched"]) == ["node-1", "node-2"]
        assert audit["balanced"] and not audit["missing"]
        status = release.status()
        assert [node["version"] for node in status["nodes"] if node["live"]] == [version] * 3
        assert not any("other_users" in host["blind"] for host in status["hosts"] if host["owner"])
        assert release.pods("watcher")
        for name, pod in release.pods().items():
            assert not restarts(pod), release.kubectl("logs", "--previous", name)
