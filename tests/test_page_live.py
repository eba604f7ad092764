"""The page of a cluster under load: refreshes disturb nothing, and old data never looks live."""

import re
import signal

import pytest
from selenium.webdriver import ActionChains, Keys

from lab.rig.cluster import Cluster
from lab.rig.processes import running
from lab.rig.programs import STITCH_LAB
from lab.rig.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its incident begins after six seconds, and goes on."""
    flags = "--hosts=6 --seconds=600 --shape=lean --rate=6000 --incident-from=0.01 --incident-to=1"
    with Cluster(tmp_path_factory.mktemp("cluster"), nodes=3) as cluster:
        with running([STITCH_LAB, "fleet", *flags.split(), f"--cluster={cluster.address}"]):
            yield cluster


@pytest.fixture
def live(page, cluster):
    page.open(f"http://{cluster.nodes[0].http}/")
    page.see("h1", "compactor")
    page.see(".live", "live")
    return page


def test_the_focus_and_a_click_under_way_outlast_refreshes(live):
    example = live.find(".cause .primary")
    live.script("arguments[0].focus()", example)
    before = live.texts(".sides")
    live.await_refresh("why")
    assert live.texts(".sides") != before and live.driver.switch_to.active_element == example
    ActionChains(live.driver).click_and_hold(example).pause(2.5).release().perform()
    live.see(".parties", "Held by")
    live.script(
        "[...document.querySelectorAll('button')].find(b => /Earlier/.test(b.innerText)).focus()"
    )
    step = int(re.search(r"Step (\d+)", live.see(".details h2"))[1])
    ActionChains(live.driver).send_keys(Keys.ENTER, Keys.ENTER).perform()
    live.see(".details h2", f"Step {step - 2} ")


def test_a_permalink_asks_the_same_question_as_of_its_time(live):
    live.script("[...document.querySelectorAll('a')].find(a => a.text == 'Permalink').click()")
    wait_until(lambda: "Final" in live.texts(".verdict .chip"), "a final verdict", 30)
    assert "at=" in live.driver.current_url and "range=" not in live.driver.current_url
    live.see(".banner", "the verdict as of")
    shown = live.see("h1", "compactor"), live.texts(".sides")
    live.await_refresh("why")
    assert (live.see("h1"), live.texts(".sides")) == shown


def test_a_heat_map_of_the_past_is_not_headed_live(page, cluster):
    then = cluster.json("status")["now_ns"] // 10**9 - 20
    page.open(f"http://{cluster.nodes[0].http}/#span={then - 60}..{then}")
    page.see("h1")
    assert not page.texts(".live")


def test_selected_text_stays_and_the_page_says_that_it_is_paused(live):
    selected = "return getSelection().toString()"
    live.script("getSelection().selectAllChildren(document.querySelector('.verdict'))")
    text = live.script(selected)
    ActionChains(live.driver).pause(2.5).perform()
    assert live.script(selected) == text
    assert live.find(".paused").is_displayed() and not live.find(".live").is_displayed()
    live.script("getSelection().removeAllRanges()")
    wait_until(live.find(".live").is_displayed, "the page to be live again", 30)


def test_the_table_of_hosts_stays_where_it_was_scrolled(page, cluster):
    with page.as_phone():
        page.open(f"http://{cluster.nodes[0].http}/#view=fleet")
        page.see(".scroll", "ledger")
        page.script("document.querySelector('.scroll').scrollLeft = 120")
        page.await_refresh("status")
        assert page.script("return document.querySelector('.scroll').scrollLeft") == 120


def test_a_frozen_stitcher_is_not_shown_as_live(live, cluster):
    cluster.nodes[0].signal(signal.SIGSTOP)
    try:
        live.see("[role=alert]", r"has not answered for [3-9] s\. Not live: this is from")
        assert not live.find(".live").is_displayed()
        live.script("document.body.style.height = '5000px'; scrollTo(0, 400)")
        assert (
            0
            <= live.script(
                "return document.querySelector('[role=alert]').getBoundingClientRect().top"
            )
            < 20
        )
    finally:
        cluster.nodes[0].signal(signal.SIGCONT)
    wait_until(lambda: live.texts("[role=alert]") == [""], "the banner to go", 60)


def test_dead_stitchers_are_named_and_the_hosts_are_not_blamed(live, cluster):
    for node in cluster.nodes[1:]:
        node.kill()
    live.see(".banner", "2 of 3 stitchers are down.*Hosts are keeping their events")
    wait_until(
        lambda: not any(
            e.is_displayed() for e in live.driver.find_elements("css selector", ".live")
        ),
        "the mark to go",
        30,
    )
    assert not any("Waiting for" in chip for chip in live.texts(".chip"))
    live.click("Fleet")
    live.see("tbody", "waits for the cluster")
    assert not any("wait for" in banner for banner in live.texts(".banner"))
