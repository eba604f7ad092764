"""Saving, linking and looking closer leave the verdict that is on the screen as it is."""

import json
import re
import subprocess
import tarfile
from contextlib import contextmanager
from itertools import combinations
from urllib.request import urlopen

import pytest
from selenium.webdriver import Keys
from selenium.webdriver.support.select import Select

from lab.corpus.case import CORPUS, SUFFIX
from lab.rig.processes import running
from lab.rig.programs import STITCH, STITCH_LAB, flags, output
from lab.rig.waiting import wait_until
from tests.recorded import unpack
from tests.replays import replayed

START = 1_767_225_600
WHOLE = f"{START}..{START + 90}"


@contextmanager
def shown(recordings):
    command = [STITCH, "ui", f"--input={recordings}", "--http=127.0.0.1:0"]
    with running(command, stderr=subprocess.PIPE) as ui:
        yield next(found[0] for line in ui.stderr if (found := re.search(r"http://\S+", line)))


@contextmanager
def corpus_case(name, folder):
    with tarfile.open(CORPUS / f"{name}{SUFFIX}") as archive:
        archive.extractall(folder)
    with shown(folder / "recordings") as url:
        yield url


@pytest.fixture(scope="module")
def recordings(tmp_path_factory):
    """A lock from second 18 to 27, and a slow disk on another host from 54 to 63."""
    folder = tmp_path_factory.mktemp("fleets")
    for number, (incident, begin) in enumerate([("lock", 0.2), ("disk", 0.6)]):
        shape = flags(hosts=6, seconds=90, seed=3, shape="lean", rate=2000, start=START)
        place = flags(prefix=f"{incident}-", network=number, output=folder)
        fault = flags(incident=incident, incident_from=begin, incident_to=begin + 0.1)
        output(STITCH_LAB, "fleet", *shape, *place, *fault)
    return folder


@pytest.fixture(scope="module")
def url(recordings, tmp_path_factory):
    with replayed(recordings, tmp_path_factory.mktemp("cluster"), nodes=1) as cluster:
        yield f"http://{cluster.nodes[0].http}/"


def verdict(page):
    """Its sentence, its times and whether it is shown as over."""
    page.see("td a[href*=request], .card p.muted")
    times = [chip for chip in page.texts(".verdict .chip") if chip.startswith("From")]
    return page.see("h1"), times, bool(page.texts(".verdict.over"))


def after(page, action):
    """Waits for the new view that an action leads to."""
    page.script("document.querySelector('.verdict').classList.add('earlier')")
    action()
    page.see(".verdict:not(.earlier) h1")
    return verdict(page)


def open_saved(page):
    for earlier in page.downloads.glob("incident-*"):
        earlier.unlink()
    page.click("Save as a file")
    (file,) = wait_until(lambda: list(page.downloads.glob("incident-*.html")), "the file")
    page.open(file.as_uri())


def assert_links_and_saves_alike(page, address):
    page.open(address)
    before = verdict(page)
    assert after(page, lambda: page.click("Permalink")) == before
    page.open(address)
    open_saved(page)
    assert verdict(page) == before


@pytest.mark.parametrize(
    "case",
    ["verdicts/stall_then_calm", "verdicts/backend_crashes", "scenarios/lock_never_released"],
)
def test_a_recordings_first_verdict_is_linked_and_saved_as_it_is_shown(page, tmp_path, case):
    with corpus_case(case, tmp_path) as address:
        assert_links_and_saves_alike(page, address)


@pytest.mark.parametrize(
    "case", ["verdicts/neighbour_with_many_threads", "verdicts/connections_turned_away"]
)
def test_zooming_changes_only_the_chart(page, tmp_path, case):
    with corpus_case(case, tmp_path) as address:
        page.open(address)
        before = verdict(page)
        assert after(page, lambda: page.click("Zoom to range")) == before


def test_a_backlog_is_zoomed_and_saved_with_its_table(page, tmp_path):
    with shown(unpack("queues_list_inline_recovery", tmp_path, None)) as address:
        page.open(address)
        before = verdict(page)
        assert "jobs" in before[0]
        assert after(page, lambda: page.click("Zoom to range")) == before
        began = page.see("td", r"^\d\d:\d\d:\d\d to ").split()[0]
        open_saved(page)
        assert verdict(page) == before
        page.see(".banner", f"^Saved verdict for .*{began}")
        page.click("Open a long job")
        page.see("p", "^It waited")


@pytest.mark.parametrize("case", ["connections_no_longer_kept", "blocking_call_on_a_loop"])
def test_a_listed_incident_opens_in_the_words_of_its_row(tmp_path, case):
    with corpus_case(f"verdicts/{case}", tmp_path) as address:
        api = f"{address.rstrip('/')}/api/v1"
        rows = [json.loads(line) for line in urlopen(f"{api}/incidents")]
        assert rows
        for row in rows:
            why = json.load(urlopen(f"{api}/why?incident={row['incident']}"))
            assert why["verdict"] == row["verdict"]


@pytest.mark.parametrize("question", ["", f"#range={WHOLE}", "#range=-3000d..now"])
def test_a_view_of_two_ended_incidents_is_linked_and_saved_as_it_is_shown(page, url, question):
    page.open(url + question)
    page.see(".verdict .chip", "^From .* to ")
    assert_links_and_saves_alike(page, url + question)


def go_to_services_and_back(page):
    page.click("Services")
    page.see("h2", "^Calls$")
    page.click("", among="td a")
    page.see("h2", "^Who calls")
    page.click("Latency")


def type_a_baseline(page):
    page.find("[name=baseline]").send_keys("2026-01-01 00:00:02..00:00:12", Keys.ENTER)


CLOSER_LOOKS = {
    "zoom": lambda page: page.click("Zoom to range"),
    "services": go_to_services_and_back,
    "baseline": type_a_baseline,
    "compare": lambda page: page.find("[name=compare]").click(),
    "percentile": lambda page: Select(page.find("[name=Explain]")).select_by_value("99.9"),
}


@pytest.mark.parametrize("look", CLOSER_LOOKS)
@pytest.mark.parametrize("listed", [False, True], ids=["latest", "listed"])
def test_an_ended_incident_keeps_its_end_through_a_closer_look(page, url, listed, look):
    page.open(url)
    verdict(page)
    if listed:
        after(page, lambda: page.click(page.see(".incidents a", "00:00:1[78]")))
    _, times, over = verdict(page)
    assert over and " to " in times[0]
    assert after(page, lambda: CLOSER_LOOKS[look](page))[1:] == (times, True)


def test_another_rise_that_has_ended_opens_as_ended(page, url):
    page.open(f"{url}#range={WHOLE}")
    first = verdict(page)
    _, times, over = after(page, page.find(".verdict p a[href*=range]").click)
    assert over and " to " in times[0] and times != first[1]


def test_a_list_whose_range_stops_inside_an_incident_has_its_end(page, url):
    def has_its_end():
        page.open(f"{url}#view=incidents&range={START}..{START + 23}")
        return re.search(r"00:00:1\d.* to 00:00:2\d", page.see(".incidents a"))

    assert wait_until(has_its_end, "the cluster to store the incident", 60)


def test_the_list_of_incidents_leaves_no_baseline_behind(page, url):
    page.open(f"{url}#range={START + 18}..{START + 27}&baseline={START + 2}..{START + 12}")
    page.click("Incidents")
    page.see("h2", "Incidents")
    page.click("Latency")
    page.see("h1")
    assert "baseline" not in page.driver.current_url


def test_a_hang_in_which_no_request_finished_can_be_saved(page, tmp_path):
    with corpus_case("scenarios/lock_never_released", tmp_path) as address:
        page.open(address)
        sentence = page.see("h1", "hung")
        open_saved(page)
        assert page.see("h1") == sentence


def test_a_saved_request_offers_no_download_that_needs_a_stitcher(page, url):
    page.open(url)
    open_saved(page)
    page.click("Open a request")
    page.see(".waterfall")
    assert "Download for Perfetto" not in page.texts("button")


def test_only_a_host_with_peers_can_be_compared_with_them(page, url, tmp_path):
    page.open(url)
    page.see("a.button", "with its peers")
    output(STITCH_LAB, "fleet", *flags(hosts=3, seconds=10, seed=3, shape="lean", output=tmp_path))
    with shown(tmp_path) as address:
        page.open(address)
        page.see("h1", "compactor")
        page.see(".tier.culprit")
        page.await_refresh("why")
        assert not [text for text in page.texts("a.button") if "peers" in text]


def test_an_untraced_peer_that_a_holder_waits_for_is_no_link(page, url):
    add = """const parse = JSON.parse, leads_to = {tier: 'external', kind: 'external'};
        JSON.parse = text => parse(text, (key, value) =>
            key === 'causes' ? value.map(cause => ({...cause, leads_to})) : value);"""
    page.open_with(url, add)
    assert page.find(".tier.culprit").get_dom_attribute("href") is None


def test_choosing_a_profiles_percentile_keeps_what_was_typed(page, url):
    page.open(f"{url}#view=profile")
    page.find("[name=tier]").send_keys("ledger")
    Select(page.find("select")).select_by_value("99")
    page.see("h1", "^p99 is")
    assert page.find("[name=tier]").get_attribute("value") == "ledger"
    page.click("Latency")
    assert page.see("[name=Explain]").split().count("p99") == 1


@pytest.mark.parametrize("view", ["find", "services&tier=order", "profile", "incidents"])
def test_every_view_says_that_results_have_stopped(page, url, view):
    page.open(f"{url}#view={view}")
    page.see(".banner", "Not live: no host is sending")


def test_on_a_phone_every_tab_shows_and_no_labels_overlap(page, url):
    def boxes(selector):
        script = "return [...document.querySelectorAll(arguments[0])]"
        return page.script(f"{script}.map(e => e.getBoundingClientRect())", selector)

    with page.as_phone():
        page.open(f"{url}#range={START + 87}..{START + 90}&baseline={START + 84}..{START + 87}")
        page.see(".period.baseline text")
        assert max(tab["right"] for tab in boxes("nav a")) <= 375
        for a, b in combinations(boxes(".period text"), 2):
            assert a["right"] <= b["left"] or b["right"] <= a["left"]
