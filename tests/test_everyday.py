"""The everyday questions, asked of real servers on a live cluster and held against their logs."""

import http.client
import json
import re
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from statistics import median
from types import SimpleNamespace

import pytest

from lab.rig.cluster import Cluster
from lab.rig.hosts import collect_command, record_command
from lab.rig.network import free_port
from lab.rig.processes import running
from lab.rig.waiting import wait_until
from tests.recorded import FORMS, unpack
from tests.replays import replayed, stitch

WEBS = ["web-1", "web-2", "web-3"]


class Shop:
    """Three web servers, which call stock and an untraced payment server side by side."""

    def __init__(self, stack, folder, tracer):
        self.folder, self.took = folder, defaultdict(list)
        self.ports = {host: free_port() for host in ["stock-1", "payment-1", *WEBS]}
        for host, port in self.ports.items():
            role = host.split("-")[0]
            command = [sys.executable, Path(__file__).with_name("everyday_shop.py"), role, port]
            command += [self.ports["stock-1"], self.ports["payment-1"]]
            if role != "payment":
                command = [*tracer(host), f"--tier={role}", "--name-routes", "--", *command]
            log = stack.enter_context((folder / f"{host}.log").open("w"))
            process = stack.enter_context(running(command, stdout=log))
            stack.callback(process.wait, 60)
            stack.callback(process.terminate)
        for host in self.ports:
            self.await_listening(host)

    def await_listening(self, host, times=1):
        wait_until(lambda: (self.folder / f"{host}.log").read_text().count("ready") == times, host)

    def get(self, host, path):
        began = time.monotonic()
        link = http.client.HTTPConnection("127.0.0.1", self.ports[host])
        link.request("GET", path)
        link.getresponse().close()
        self.took[path].append(time.monotonic() - began)

    def load(self, paths, seconds, hosts=WEBS):
        """Sixty requests a second. Returns their range."""
        began, sent = time.time(), []
        with ThreadPoolExecutor(200) as pool:
            for i in range(60 * seconds):
                time.sleep(max(began + i / 60 - time.time(), 0))
                sent.append(pool.submit(self.get, hosts[i % len(hosts)], paths[i % len(paths)]))
        assert not any(each.exception() for each in sent)
        return f"{began:.1f}..{time.time():.1f}"

    def logged(self, host):
        text = (self.folder / f"{host}.log").read_text()
        return [line.split() for line in text.splitlines() if line != "ready"]


def play(stack, folder, tracer):
    """Calm, with some requests for which stock does nothing. Then web-3 gets a slower program."""
    shop = Shop(stack, folder, tracer)
    facts = {"calm": shop.load(["/buy"] * 7 + ["/cached"] * 2 + ["/refund"], 8)}
    facts["gain"] = median(shop.took["/buy"]) - median(shop.took["/cached"])
    facts["deployed"] = time.time()
    with suppress(OSError):
        shop.get("web-3", "/deploy")
    shop.await_listening("web-3", times=2)
    facts["canary"] = shop.load(["/buy"], 5)
    logs = {host: shop.logged(host) for host in shop.ports}
    return facts | {"took": shop.took, "ports": shop.ports, "logs": logs}


def record(folder):
    with ExitStack() as stack:
        facts = play(stack, folder, lambda host: record_command(folder / f"{host}.stitch", host))
    (folder / "facts.json").write_text(json.dumps(facts))


@pytest.fixture(scope="module", params=FORMS)
def shop(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("shop")
    with ExitStack() as stack:
        if request.param == "recorded":
            facts = json.loads((unpack("everyday", folder, record) / "facts.json").read_text())
            cluster = stack.enter_context(replayed(folder, folder / "data", nodes=2))
        else:
            cluster = stack.enter_context(Cluster(folder / "data", nodes=2))
            facts = play(
                stack, folder, lambda host: collect_command(cluster.address, folder / host, host)
            )
            end = time.time_ns() + 10**9
            wait_until(lambda: cluster.json("status")["final_before_ns"] > end, "final results")
        yield SimpleNamespace(cluster=cluster, url=f"http://{cluster.nodes[0].http}/", **facts)


def test_services_counts_what_the_servers_logged(shop, page):
    payment = f"127.0.0.1:{shop.ports['payment-1']}"
    rows = shop.cluster.lines("services", "--tier=web")
    for caller, callee, hosts in (
        (None, "web", WEBS),
        ("web", "stock", ["stock-1"]),
        ("web", payment, ["payment-1"]),
    ):
        logged = [line for host in hosts for line in shop.logs[host]]
        own = {r["operation"]: r for r in rows if (r["caller"], r["callee"]) == (caller, callee)}
        own.pop("GET /deploy", None)
        assert {name: row["calls"] for name, row in own.items()} == Counter(
            f"GET {line[0]}" for line in logged
        )
        assert sum(row["failed"] for row in own.values()) == sum(
            line[1] == "503" for line in logged
        )
        usual = median(float(seconds) for path, _, seconds in logged if path == "/buy")
        assert 0.9 * usual < own["GET /buy"]["p50_ns"] / 1e9 < 1.1 * median(shop.took["/buy"])
    assert re.search(rf"{payment} +web +780 ", shop.cluster.run("services"))

    page.open(f"{shop.url}#view=services")
    page.see(".tier.guilty", re.escape(payment))
    page.see(".failures", "Failures: 4[89] of")
    page.script("location.hash = document.querySelector('[data-name=stock]').href.baseVal")
    page.see("tr", r"stock\s+web\s+GET /refund\s+48\s")


def test_profile_foretells_what_removing_a_parallel_call_gains(shop, page):
    costs = shop.cluster.lines("profile", f"--range={shop.calm}", "--endpoint=GET /buy")
    first = costs[0]
    assert (first["host"], first["kind"], first["operation"]) == ("stock-1", "sleep", "GET /buy")
    assert sum(cost["share"] for cost in costs) == pytest.approx(1, abs=0.02)
    assert first["ns"] > 0.43e9
    assert first["gain_ns"] / 1e9 == pytest.approx(shop.gain, abs=0.07)

    page.open(f"{shop.url}#view=profile&range={shop.calm}&endpoint=GET%20/buy")
    page.see(".cause[open]", "stock-1 sleeping.*removing it gains up to")
    page.click("Open a request")
    page.see(".waterfall", "stock-1")


def test_a_canary_differs_from_its_peers_since_its_program_changed(shop, page):
    def against_peers(host, period):
        return shop.cluster.json("why", f"--host={host}", "--against=peers", f"--range={period}")

    for why in against_peers("web-3", shop.canary), shop.cluster.json(
        "why", f"--range={shop.canary}"
    ):
        assert (why["causes"][0]["host"], why["causes"][0]["kind"]) == ("web-3", "sleep")
        assert "web on web-3 was started anew" in why["verdict"]
        assert (
            shop.deployed - 1
            < why["started"]["at_ns"] / 1e9
            < float(shop.canary.split("..")[0]) + 1
        )
    sound = against_peers("web-1", shop.canary)
    assert sound["causes"] == [] and "started" not in sound

    page.open(f"{shop.url}#range={shop.canary}")
    page.click("Compare web-3 with its peers")
    page.see("h1", "on web-3 is .* on its 2 peers")
    assert len(page.texts(".heatmap .launch")) == 5


@pytest.mark.parametrize(
    "flags, code, message",
    [
        ("--against=peers", 2, "give the host"),
        ("--against=yesterday --host=web-1", 2, 'is not "peers"'),
        ("--against=peers --host=stock-1", 1, "has no peers"),
    ],
)
def test_a_comparison_that_cannot_be_made_says_why(shop, flags, code, message):
    source = f"--cluster={shop.cluster.address}", f"--range={shop.calm}"
    assert message in stitch("why", *source, *flags.split(), code=code)


@pytest.mark.parametrize("shop", ["live"], indirect=True)
def test_the_counters_are_what_the_servers_logged(shop):
    """They count only what ended after the stitcher started, and no timing changes them."""
    metrics = urllib.request.urlopen(f"{shop.url}metrics").read().decode().splitlines()
    for line in (
        'stitch_requests_failed_total{entry="web",endpoint="GET /refund"} 48',
        'stitch_request_duration_seconds_count{entry="web",endpoint="GET /buy"} 636',
        'stitch_request_duration_seconds_bucket{entry="web",endpoint="GET /buy",le="0.25"} 0',
        'stitch_call_duration_seconds_count{caller="web",callee="stock"} 780',
    ):
        assert line in metrics


def test_a_saved_incident_outlives_the_cluster(shop, page, tmp_path):
    period = f"--range={shop.canary}"
    (incident,) = shop.cluster.lines("incidents", period, f"--save={tmp_path}/saved.html")
    page.open(shop.url + incident["link"])
    page.see("h1", "web-3 sleeping")
    page.open(f"{shop.url}#view=incidents")
    page.click(page.see(".incidents li", "web-3 sleeping").partition("rise at")[0].strip())
    page.see("h1", "web-3 sleeping")
    page.click("Save as a file")
    (downloaded,) = wait_until(lambda: list(page.downloads.glob("incident-*.html")), "the file")

    shop.cluster.nodes[0].kill()
    for file in downloaded, tmp_path / "saved.html":
        page.open(file.as_uri())
        page.see("h1", "web-3 sleeping")
        page.see(".heatmap .period", "baseline")
        page.click("Open a request that it slowed")
        page.see(".waterfall", "web-3")
        page.click("Back to the verdict")
        page.see(".tier.culprit", "web")
    shop.cluster.nodes[0].start()
