"""The web page, in real Chromium, against real stitchers."""

import json
import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.support.select import Select

from lab.cluster import STITCH, STITCH_LAB, Cluster, wait_until

HOSTILE = "<img src=x onerror=alert(1)>&\"'"
START = 1_767_225_600


class Page:
    def __init__(self, downloads: Path) -> None:
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        flags = """headless disable-gpu disable-quic no-first-run disable-background-networking
            disable-component-update disable-sync disable-dev-shm-usage window-size=1440,1200"""
        for flag in flags.split() + (["no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(f"--{flag}")
        options.add_experimental_option("prefs", {"download.default_directory": str(downloads)})
        options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
        self.driver = webdriver.Chrome(
            service=Service(shutil.which("chromedriver")), options=options
        )
        self.downloads = downloads

    def open(self, url: str) -> None:
        self.driver.get("about:blank")
        self.driver.get(url)

    def texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map(e => e.innerText)"
        return self.driver.execute_script(script, selector)

    def see(self, selector: str, pattern: str = "") -> str:
        """Waits for an element whose text matches, and returns that text."""

        def matching() -> list[str]:
            return [t for t in self.texts(selector) if t is None or re.search(pattern, t, re.S)]

        try:
            return wait_until(matching, f"{pattern!r} in {selector}", 60)[0]
        except TimeoutError:
            pytest.fail(f"no {pattern!r} in {selector}; the page says {self.texts('main')}")

    def find(self, selector: str):
        self.see(selector)
        return self.driver.find_element("css selector", selector)

    def click(self, text: str) -> None:
        """In one step, since a refresh may replace the element."""
        script = """const found = [...document.querySelectorAll('a, button')]
            .find(e => e.innerText.includes(arguments[0]));
            found?.click();
            return !!found;"""
        wait_until(lambda: self.driver.execute_script(script, text), f"a link {text!r}", 60)

    def drag(self, begin: float, end: float, shift: bool = False) -> None:
        """Over a part of the heat map's width."""
        overlay = self.find(".heatmap .overlay")
        width = overlay.rect["width"]
        actions = ActionChains(self.driver)
        if shift:
            actions.key_down(Keys.SHIFT)
        actions.move_to_element_with_offset(overlay, int((begin - 0.5) * width), 0)
        actions.click_and_hold().move_by_offset(int((end - begin) * width), 0).release()
        actions.key_up(Keys.SHIFT).perform()


@pytest.fixture(scope="module")
def browser(tmp_path_factory) -> Iterator[Page]:
    page = Page(tmp_path_factory.mktemp("downloads"))
    yield page
    page.driver.quit()


@pytest.fixture
def page(browser) -> Iterator[Page]:
    """Fails the test on a script error, or on an attempt to load anything from elsewhere."""
    yield browser
    browser.driver.get("about:blank")
    log = browser.driver.get_log("browser")
    refused_question = r"^http://127\.0\.0\.1:\d+/api/v1/\S+ - Failed to load resource"
    assert [line for line in log if not re.match(refused_question, line["message"])] == []


@pytest.fixture(scope="module")
def recordings(tmp_path_factory) -> Path:
    """Ten seconds, in which a compactor holds a ledger's lock from the sixth to the ninth."""
    folder = tmp_path_factory.mktemp("fleet")
    flags = f"--hosts 9 --seconds 10 --seed 3 --rate 100000 --start {START} --threads 2".split()
    subprocess.run(
        [STITCH_LAB, "fleet", *flags, f"--prefix={HOSTILE}", f"--output={folder}"],
        check=True,
        capture_output=True,
    )
    return folder


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, recordings) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster") / "data", nodes=3) as cluster:
        cluster.json("replay", "--speed", "max", str(recordings))
        cluster.settle()
        yield cluster


@pytest.fixture
def url(cluster) -> str:
    return f"http://{cluster.nodes[1].http}/"


@contextmanager
def running(*command: str) -> Iterator[subprocess.Popen]:
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def test_one_click_leads_from_the_verdict_to_the_holder(page, cluster, url):
    why = cluster.json("why")
    cause = why["causes"][0]
    page.open(url)
    assert page.see("h1", "held by compactor") == why["verdict"]
    assert "Final" in page.texts(".verdict .chip")
    chain = page.texts(".cause[open] .chain b")
    assert chain[:2] == ["ledger", cause["host"]] and HOSTILE in cause["host"]
    assert chain[3:] == [cause["lock"], f"compactor ({cause['holder']['tid']})"]

    page.click("Open a request that it slowed")
    parties = page.see(".parties", "Waiter.*commit-.*Held by.*compactor.*fdatasync")
    assert cause["lock"] in parties
    request = cluster.json("show", cause["examples"][0])
    assert len(page.texts(".row:not(.axis, .holder)")) == len(request["hops"])
    assert len(page.texts(".row:not(.holder) .step")) == len(request["path"])
    wake, link = page.texts(".evidence")
    assert re.search(f"commit-.* futex at {cause['lock']} when compactor .* released it", wake)
    assert re.search(r"wrote bytes [\d,]+ to [\d,]+ of connection", link)

    page.click("Download for Perfetto")
    trace = page.downloads / f"{request['id']}.json"
    wait_until(trace.exists, "the download")
    assert json.loads(trace.read_text())["traceEvents"]


def test_dragging_chooses_the_range_and_the_baseline(page, url):
    page.open(f"{url}#span={START}..{START + 10}")
    page.see("h1", "rose")
    page.drag(0.31, 0.49)
    page.see(".sides", "Range.*00:00:03 – 00:00:05")
    assert page.texts(".cause") == []
    page.drag(0.61, 0.89)
    page.see(".sides", "Range.*00:00:06 – 00:00:09")
    page.drag(0.11, 0.29, shift=True)
    page.see(".sides", "00:00:01 – 00:00:03.*Range.*00:00:06 – 00:00:09")
    page.see("h1", "compactor")
    page.driver.back()
    page.see(".sides", "^(?!.*00:00:01 – 00:00:03).*Range")


def test_a_link_shows_the_same_on_another_stitcher(page, cluster, url):
    def same_elsewhere(selector: str) -> None:
        shown = page.see(selector)
        page.open(page.driver.current_url.replace(cluster.nodes[1].http, cluster.nodes[2].http))
        assert page.see(selector) == shown

    page.open(url)
    page.see("h1", "p99 rose")
    Select(page.find("label:nth-child(2) select")).select_by_visible_text("p90")
    page.see("h1", "p90")
    page.click("Permalink")
    page.see("a", "Clear selection")
    same_elsewhere(".verdict")
    page.click("00:00:0")
    page.click("Earlier")
    same_elsewhere(".details")


def test_every_name_stays_text(page, url):
    # The simulator's thread and tier names are tame, so the browser spoils them on arrival.
    spoil = f"""const parse = JSON.parse, evil = {json.dumps(HOSTILE + "x" * 200)};
        const names = ['thread', 'tier', 'lock', 'text', 'verdict', 'note', 'client', 'address'];
        JSON.parse = text => parse(text, (key, value) => names.includes(key) ? evil : value);
        Response.prototype.json = async function() {{ return JSON.parse(await this.text()); }};"""
    script = page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": spoil})
    page.open(url)
    page.driver.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", script)
    for click, selector in ("Latency", ".chain"), ("Open a request", ".parties"), ("Fleet", "td"):
        page.click(click)
        page.see(selector, re.escape(HOSTILE + "xxx"))
        assert page.texts("main img") == []
        fits = "return document.documentElement.scrollWidth <= innerWidth"
        assert page.driver.execute_script(fits)


@pytest.mark.parametrize(
    "address, error",
    [("range=<b>soon", '"<b>soon" is not a time'), (f"request={'0' * 24}", "request")],
)
def test_a_bad_link_is_explained_and_has_a_way_out(page, url, address, error):
    page.open(f"{url}#{address}")
    page.see("[role=alert]", error)
    page.click("Start again")
    page.see("h1", "rose")


def test_recordings_behind_a_token(page, recordings, tmp_path):
    token = tmp_path / "token"
    token.write_text("0123456789abcdef")
    flags = [f"--input={recordings}", "--http=127.0.0.1:0", f"--token-file={token}"]
    with running(STITCH, "ui", *flags) as ui:
        page.open(re.search(r"http://\S+", ui.stderr.readline())[0])
        page.find("[type=password]").send_keys("wrong", Keys.ENTER)
        page.see(".token", "refused")
        page.find("[type=password]").send_keys(token.read_text(), Keys.ENTER)
        page.see("h1", "compactor")
        page.click("Fleet")
        page.see(".chip", "Balanced")
        page.click("Latency")
        page.see("h1", "compactor")
        ui.kill()
        page.see("[role=alert]", "does not answer")


def test_a_live_fleet_of_a_thousand_hosts_names_the_late_one(page, tmp_path):
    with Cluster(tmp_path / "data", nodes=1) as cluster:
        page.open(f"http://{cluster.nodes[0].http}/")
        page.see("main", "^No results yet")
        flags = "--hosts 1000 --seconds 600 --rate 300 --shape lean --hold-back 600 --threads 1"
        with running(STITCH_LAB, "fleet", *flags.split(), f"--cluster={cluster.address}"):
            page.see(".period.provisional")
            page.see(".verdict .chip", "Provisional")
            page.see(".verdict .chip", "^Waiting for ledger-334$")
            page.click("Waiting for")
            page.see(".tiles", "of 1,000 streams")
            page.see(".banner", "wait for ledger-334")
            page.see("tbody tr:first-child", "^ledger-334.*behind")
            assert len(page.texts(".squares i")) == 1000
            page.find("[type=search]").send_keys("ledger-29")
            page.see("tbody tr:first-child", "^ledger-29")
            assert len(page.texts(".squares i")) == 11
