"""The web page, in real Chromium, against real stitchers."""

import json
import re
import subprocess
from collections.abc import Iterator
from itertools import combinations
from pathlib import Path

import pytest
from selenium.webdriver import Keys
from selenium.webdriver.support.select import Select

from lab.rig.cluster import Cluster
from lab.rig.processes import running
from lab.rig.programs import STITCH, STITCH_LAB, output
from lab.rig.waiting import wait_until

HOSTILE = "<img src=x onerror=alert(1)>&\"'"
START = 1_767_225_600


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


def test_an_ended_incident_keeps_its_times_with_another_baseline(page, tmp_path):
    flags = f"--hosts 6 --seconds 30 --seed 3 --rate 20000 --start {START} --threads 2".split()
    flags += ["--incident-from=0.3", "--incident-to=0.5", f"--output={tmp_path}"]
    subprocess.run([STITCH_LAB, "fleet", *flags], check=True, capture_output=True)
    flags = [f"--input={tmp_path}", "--http=127.0.0.1:0"]
    with running([STITCH, "ui", *flags], stderr=subprocess.PIPE) as ui:
        span = f"span={START}..{START + 30}"
        latest = re.search(r"http://\S+", ui.stderr.readline())[0] + f"#{span}"
        page.open(latest)
        listed = page.find(".incidents a").get_attribute("href") + f"&{span}"
        views = "tier=gateway", "host=order-1", f"range={START}..{START + 30}"
        for address in latest, listed, *(f"{latest}&{view}" for view in views):
            page.open(address)
            page.see(".incidents li", "compactor")
            times = page.see(".verdict .chip", "From .* to ")
            for begin, shown in (0.705, "00:00:21"), (0.105, "00:00:03"):
                page.drag(begin, begin + 0.15, shift=True)
                page.see(".sides", f"{shown}.*Range")
                assert times in page.texts(".verdict .chip")
                assert re.search("compactor.*it ended at", page.see("h1", "p99"))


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
    page.click("", among="td a[href*=request]")
    page.click("Earlier")
    same_elsewhere(".details")


def test_every_name_stays_text(page, url):
    # The simulator's thread and tier names are tame, so the browser spoils them on arrival.
    spoil = f"""const parse = JSON.parse, evil = {json.dumps(HOSTILE + "x" * 200)};
        const names = ['thread', 'tier', 'lock', 'text', 'verdict', 'note', 'client', 'address'];
        JSON.parse = text => parse(text, (key, value) =>
            names.includes(key) ? evil : key === 'route' ? value.map(t => evil + t) : value);"""
    page.open_with(url, spoil)
    for click, selector in ("Latency", ".chain"), ("Open a request", ".parties"), ("Fleet", "td"):
        page.click(click)
        page.see(selector, re.escape(HOSTILE + "xxx"))
        assert page.texts("main img") == []
        assert page.fits()


@pytest.mark.parametrize(
    "address, error",
    [("range=<b>soon", '"<b>soon" is not a time'), (f"request={'0' * 24}", "request")],
)
def test_a_bad_link_is_explained_and_has_a_way_out(page, url, address, error):
    page.open(f"{url}#{address}")
    page.see("[role=alert]", error)
    page.click("Start again")
    page.see("h1", "rose")


def test_an_address_with_a_proxys_user_and_password_works(page, url):
    page.open(url.replace("//", "//wall:secret@"))
    page.see("h1", "compactor")


def test_recordings_behind_a_token(page, recordings, tmp_path):
    token = tmp_path / "token"
    token.write_text("0123456789abcdef")
    flags = [f"--input={recordings}", "--http=127.0.0.1:0", f"--token-file={token}"]
    with running([STITCH, "ui", *flags], stderr=subprocess.PIPE) as ui:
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
        page.see("[role=alert]", r"^This stitcher does not answer\. Not live: .* UTC\.$")


def test_a_live_fleet_of_a_thousand_hosts_names_the_late_one(page, tmp_path):
    with Cluster(tmp_path / "data", nodes=1) as cluster:
        page.open(f"http://{cluster.nodes[0].http}/")
        page.see("main", "^No results yet")
        flags = "--hosts 1000 --seconds 600 --rate 300 --shape lean --hold-back 600 --threads 1"
        with running([STITCH_LAB, "fleet", *flags.split(), f"--cluster={cluster.address}"]):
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
            page.see(".squares i")
            page.script("document.querySelector('.squares i').click()")
            page.see("tbody", r"^ledger-29\s")
            assert len(page.texts(".squares i")) == 1
            for typed, shown in ("LEDGER-299", "ledger-299"), ("nobody", "No host's name matches"):
                page.find("[type=search]").send_keys(Keys.CONTROL, "a", Keys.NULL, typed)
                page.see(".card", f"^Hosts.*{shown}")


def test_the_keyboard_alone_chooses_both_periods(page, url):
    page.open(url)
    page.see("h1", "rose")
    page.find("[name=range]").send_keys("00:00:06..00:00:09", Keys.TAB)
    page.driver.switch_to.active_element.send_keys("00:00:01..00:00:03", Keys.ENTER)
    page.see(".sides", "00:00:01 – 00:00:03.*Range.*00:00:06 – 00:00:09")
    assert page.driver.switch_to.active_element.get_attribute("name") == "baseline"


def test_on_a_phone_a_swipe_scrolls_and_a_button_makes_it_choose(page, url):
    with page.as_phone():
        page.open(f"{url}#span={START}..{START + 10}")
        page.see("h1", "compactor")
        assert page.fits()
        page.swipe(0.1, 0.4)
        page.swipe(0.1, 0.2, down=-100)
        assert "range=" not in page.driver.current_url
        page.click("Drag a baseline")
        page.swipe(0.11, 0.29)
        page.see(".sides", "00:00:01 – 00:00:03.*Range")

        page.click("Open a request")
        page.see(".waterfall")
        cut = """return [...document.querySelectorAll('.label .key')]
            .filter(e => e.scrollWidth > e.clientWidth)"""
        assert page.script(cut) == [] and page.fits()
        ticks = page.script(
            """return [...document.querySelectorAll('.axis span')].map(tick => {
                const text = new Range();
                text.selectNodeContents(tick);
                return text.getBoundingClientRect();
            })"""
        )
        assert len(ticks) > 1 and all(a["right"] < b["left"] for a, b in zip(ticks, ticks[1:]))


def test_the_map_of_sixty_services_has_each_in_full_size_and_apart(page, cluster, url):
    row = cluster.lines("services")[0]
    pairs = {(caller, tier) for tier in range(1, 60) for caller in (tier // 3, tier // 4)}
    body = "\n".join(json.dumps(row | {"caller": f"t{a}", "callee": f"t{b}"}) for a, b in pairs)
    stand_in = f"""const real = fetch;
        window.fetch = async (url, options) =>
            url.includes('services') ? new Response({json.dumps(body)}) : real(url, options);"""
    page.open_with(f"{url}#view=services", stand_in)
    page.see(".tier")
    boxes = page.script(
        "return [...document.querySelectorAll('.tier rect')].map(e => e.getBoundingClientRect())"
    )
    assert len(boxes) == 60 and len(page.texts(".call")) == len(pairs) and page.fits()
    for a, b in combinations(boxes, 2):
        assert a["height"] > 33
        assert abs(a["x"] - b["x"]) > a["width"] or abs(a["y"] - b["y"]) > a["height"]


def test_the_map_of_tiers_marks_the_way_to_the_cause(page, url):
    page.open(url)
    page.see(".tier.culprit")
    assert page.texts(".tier.culprit .name") == ["ledger"]
    assert sorted(page.texts(".call.guilty title")) == ["gateway calls order", "order calls ledger"]
    page.open(f"{url}#range={START + 3}..{START + 5}")
    page.see(".tier")
    assert page.texts(".tiers .guilty") == []


@pytest.mark.parametrize(("kind", "box"), [("unknown", "(unseen)"), ("external", "(untraced)")])
def test_a_wait_for_a_callee_with_no_hop_is_not_the_callers_own_time(page, url, kind, box):
    # The browser turns the ledgers' time into what order would show if they had no hops.
    turn = f"""const parse = JSON.parse;
        JSON.parse = text => parse(text, (key, row) => row?.tier !== 'ledger' ? row : {{
            ...row, kind: '{kind}', tier: 'order', peer: '10.0.0.9:80',
            route: row.route?.slice(0, 2)}});"""
    page.open_with(url, turn)
    page.see(".tier.culprit")
    assert page.texts(".tier.culprit .name") == [box]
    assert f"order calls {box}" in page.texts(".call.guilty title")


def test_a_note_links_to_the_range_that_it_names(page, url):
    page.open(f"{url}#range={START - 60}..{START - 50}")
    page.see(".verdict .chip", "Before any results")
    assert "Provisional" not in page.texts(".verdict .chip")
    page.click("", among=".verdict p a")
    page.see(".sides", "Range.*requests")
    assert "--" not in page.texts(".verdict")[0]
    words = """import('./notes.js').then(
        ({withLinks}) => arguments[1](withLinks(arguments[0]).map(part => part.hash ?? part)))"""
    page.open(url)
    assert page.driver.execute_async_script(words, "Ask with --percentile 99.9.") == [
        "Ask with ",
        "#percentile=99.9",
        ".",
    ]


def test_a_failed_download_keeps_its_button(page, url):
    page.open(url)
    page.click("Open a request")
    page.see(".parties")
    page.script("window.fetch = () => Promise.reject()")
    page.click("Download for Perfetto")
    page.see(".card [role=alert]", "The download failed")
    assert "Download for Perfetto" in page.texts("button")


def test_a_range_is_compared_with_the_same_time_yesterday(page, url, recordings, tmp_path):
    page.open(url)
    page.see("button:disabled", "No results from yesterday")
    calm = f"--hosts 9 --seconds 10 --seed 4 --rate 100000 --start {START - 86400} --incident none"
    output(STITCH_LAB, "fleet", *calm.split(), f"--output={tmp_path}/calm")
    with Cluster(tmp_path / "data", nodes=1) as cluster:
        for day in tmp_path / "calm", recordings:
            cluster.run("replay", "--speed=max", str(day))
            cluster.settle()
        page.open(f"http://{cluster.nodes[0].http}/#range={START + 6}..{START + 9}")
        page.click("Compare with yesterday")
        page.see(".sides", "Baseline.*2025-12-31 00:00:06 – 00:00:09.*Range")
        page.see("h1", "compactor")


def test_a_causes_container_reason_and_calls_are_shown(page, url):
    # The simulator has none of these, so the browser adds them on arrival.
    more = {"unit": HOSTILE, "inner_pid": 44, "reason": "memory reclaim"}
    more["calls"] = {"baseline": 1, "range": 300, "tier": "db"}
    add = f"""const parse = JSON.parse, more = {json.dumps(more)};
        JSON.parse = text => parse(text, (key, value) =>
            key === 'causes' ? value.map(cause => ({{...cause, ...more}})) : value);"""
    page.open_with(url, add)
    page.see(".cause[open] .chain", re.escape(HOSTILE) + ", pid 44 inside.*Reason.*memory reclaim")
    page.see(".cause[open] .chip", "^Calls to db: 300 a request, was 1$")


def test_the_list_of_incidents_leads_to_a_verdict_and_nothing_passes_for_live(page, url):
    page.open(f"{url}#range={START + 3}..{START + 5}")
    page.see(".banner", "no host is sending, so nothing is known since 2026-01-01 00:00:1")
    page.see(".incidents li", "00:00:06.*compactor")
    page.click("", among=".incidents a")
    page.see("h1", "compactor")


def test_an_incident_opens_with_none_of_the_last_views_settings(page, url):
    page.open(f"{url}#host=x&against=peers&span=1m&percentile=50&view=services")
    page.click("Incidents")
    page.see(".incidents li", "compactor")
    page.click("", among=".incidents a")
    page.see("h1", "^p99 .*compactor")
    assert not re.search("host|against|span", page.driver.current_url)


def test_the_list_of_incidents_shows_its_filters(page, url):
    page.open(f"{url}#view=incidents&entry=nosuch")
    page.see("[role=alert]", "no request entered at tier")
    page.click("Only entry nosuch ✕")
    page.see(".incidents li", "compactor")


@pytest.mark.parametrize(
    "view, question", [("incidents",) * 2, ("profile",) * 2, ("find", "requests")]
)
def test_every_view_refreshes(page, url, view, question):
    page.open(f"{url}#view={view}")
    page.await_refresh(question)


def test_a_profile_of_a_tier_has_no_baseline(page, url):
    page.open(f"{url}#view=services")
    page.click("", among="td a")
    page.see("h2", "^Who calls")
    page.click("Profile")
    page.see("h1", "^p50 is")
    assert "tier=" in page.driver.current_url
    assert not page.script("return document.querySelector('.frame[title*=\", was \"]')")


def test_services_have_the_commands_shares(page, cluster, url):
    page.open(f"{url}#view=services")
    page.see("td")
    printed = output(STITCH, "services", f"--cluster={cluster.address}").splitlines()
    rows = [line.split() for line in printed[1:-2] if "(all)" not in line]
    assert page.texts("td:nth-child(5), td:nth-child(6)") == [
        cell for row in rows for cell in row[-6:-4]
    ]


def test_a_tiers_box_finds_its_requests_in_the_range_and_the_filter_stays_there(page, url):
    page.open(url)
    page.find(".tier.culprit").click()
    page.see(".card p", "found in .*00:00:06")
    page.click("Latency")
    page.see("h1", "compactor")
    assert "tier=" not in page.driver.current_url


def test_back_from_a_request_returns_to_where_the_reader_was(page, url):
    with page.as_phone():
        page.open(url)
        page.see("td a[href*=request]")
        page.script("scrollTo(0, 900); document.querySelector('td a[href*=request]').click()")
        page.see(".waterfall")
        page.driver.back()
        page.see("td a[href*=request]")
        assert page.script("return scrollY") == 900


def test_a_request_shows_its_origin_doubts_and_outcomes(page, url):
    mark = """const parse = JSON.parse, marks = {origin: 'internal', outcome: 'server_closed'};
        JSON.parse = text => parse(text, (key, value) =>
            key === 'doubts' && text.includes('"hops"') ?
                ['missing_callee'] : marks[key] ?? value);"""
    page.open_with(url, mark)
    page.click("Open a request")
    page.see(".waterfall .chip", "server closed")
    assert {"Internal", "missing callee"} <= set(page.texts(".bar .chip"))
    page.see(".card", "^Calls that did not succeed.*server closed")
