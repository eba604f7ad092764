import os
import re
import shutil
import subprocess

import pytest

from lab.kube.control import ControlPlane
from lab.rig.programs import ROOT, STITCH, output
from tests.browser import Page

# Fixtures that are cheap enough for each worker to make its own.
CHEAP = {"tracing_works", "always_tracing", "tools", "workload", "tmp_path_factory", "tidy_folders"}


def pytest_configure(config):
    config.addinivalue_line("markers", "slow: only `make live` or `make known` runs it")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """With `--dist loadgroup`, a file's tests that share a costly fixture go to one worker.

    Those groups and the guests take longest, so they start first.
    """
    for item in items:
        fixtures = item._fixtureinfo.name2fixturedefs
        shared = {name for name, found in fixtures.items() if found[-1].scope != "function"}
        if shared - CHEAP:
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
    items.sort(
        key=lambda i: (not i.get_closest_marker("xdist_group"), "guest" not in i.fixturenames)
    )


@pytest.fixture
def tmp_path(request, tmp_path):
    """It stays only if the test fails. All of them would take 13 GB."""
    failures = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture(scope="session", autouse=True)
def tidy_folders(request, tmp_path_factory):
    """Those that tests share also stay only if one fails."""
    yield
    if not request.session.testsfailed:
        shutil.rmtree(tmp_path_factory.getbasetemp(), ignore_errors=True)


@pytest.fixture(scope="session")
def tracing_works():
    doctor = subprocess.run([STITCH, "doctor"], capture_output=True, text=True)
    if doctor.returncode != 0:
        stop = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        stop(f"TRACING IS NOT TESTED: BPF cannot be loaded here.\n{doctor.stdout}{doctor.stderr}")


@pytest.fixture(scope="session")
def conda_tools():
    if not shutil.which("micromamba"):
        pytest.skip("needs micromamba, for Helm, Kubernetes and an older C library")
    output(ROOT / "tools/fetch-conda-tools")
    return ROOT / "build/conda-tools"


@pytest.fixture
def control(conda_tools, tmp_path):
    """Kubernetes' API server, with no controller yet."""
    gates = "--feature-gates=PodTopologyLabelsAdmission=true"
    with ControlPlane(tmp_path, "--disable-admission-plugins=ServiceAccount", gates) as plane:
        yield plane


@pytest.fixture(scope="session")
def packages(tmp_path_factory):
    """The folder that `make package` would write."""
    folder = tmp_path_factory.mktemp("dist")
    output(ROOT / "tools/package", STITCH, folder)
    return folder


@pytest.fixture(scope="session")
def image(packages, tracing_works, tmp_path_factory):
    """The image, unpacked for runc."""
    if os.geteuid() != 0:
        pytest.skip("containers that trace need root")
    folder = tmp_path_factory.mktemp("image")
    output("tar", "-C", folder, "-xf", *packages.glob("*.oci.tar"))
    tag = output("umoci", "list", f"--layout={folder}").strip()
    output("umoci", "unpack", f"--image={folder}:{tag}", folder / "bundle")
    return folder / "bundle"


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    """It ends with its file, since later tests trace this process and all its children."""
    page = Page(tmp_path_factory.mktemp("downloads"))
    yield page
    page.driver.quit()


@pytest.fixture
def page(browser):
    """Fails the test on a script error, or on an attempt to load anything from elsewhere."""
    yield browser
    browser.driver.get("about:blank")
    log = browser.driver.get_log("browser")
    refused_question = r"^http://127\.0\.0\.1:\d+/api/v1/\S+ - Failed to load resource"
    assert [line for line in log if not re.match(refused_question, line["message"])] == []


@pytest.fixture(scope="session")
def tools():
    """The folder with Prometheus and Alertmanager."""
    output(ROOT / "tools/fetch-test-tools")
    return ROOT / "build/test-tools/usr/bin"
