"""Real programs' functions, endpoints, trace ids and followed waits, on the page and exported."""

import base64
import http.client
import re
import signal
import time
from pathlib import Path
from subprocess import PIPE

import pytest
from selenium.webdriver import Keys

from lab.rig.cluster import Cluster
from lab.rig.hosts import await_tracing
from lab.rig.network import free_port
from lab.rig.processes import running
from lab.rig.programs import output
from lab.suite.run import Run
from tests.recorded import FORMS, unpack
from tests.replays import replayed
from tests.test_answers import decode_spans, receiver

TRACE = "4bf92f3577b34da6a3ce929d0e0e4736"


def visit(connection, seconds):
    end = time.monotonic() + seconds
    for number in range(10**9):
        connection.request("GET", f"/carts/{number}" if number % 4 else "/offers")
        connection.getresponse().read()
        time.sleep(0.002)
        if time.monotonic() > end:
            return


def play(folder, cluster=None):
    """Five calm seconds and four slow ones. The last request is in a trace, and fails."""
    program = folder / "shop"
    output(
        "cc", "-D_GNU_SOURCE", "-O1", "-pthread", Path(__file__).with_name("shop.c"), "-o", program
    )
    with Run(folder, 0, cluster) as run:
        ports, servers = (free_port(), free_port()), {}
        for tier, own in ("stock", ports[1:]), ("cart", ports):
            command = [program, tier, *own]
            server = servers[tier] = run.enter_context(running(command, stdin=PIPE, stdout=PIPE))
            server.stdout.readline()
            run.spawn(
                tier, [*run.collector(f"{tier}-1", tier), f"--pid={server.pid}", "--name-routes"]
            )
            await_tracing(folder / f"{tier}.log")
            print(file=server.stdin, flush=True)
        connection = http.client.HTTPConnection("127.0.0.1", ports[0])
        visit(connection, 5)
        servers["stock"].send_signal(signal.SIGUSR1)
        visit(connection, 4)
        connection.request(
            "POST", "/checkout", headers={"traceparent": f"00-{TRACE}-00f067aa0ba902b7-01"}
        )
        assert connection.getresponse().status == 503
        time.sleep(0.2)


@pytest.fixture(scope="module", params=FORMS)
def shop(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("shop")
    if request.param == "recorded":
        with replayed(unpack("last_step", folder, play), folder / "cluster", nodes=1) as cluster:
            yield cluster
    else:
        with Cluster(folder / "cluster", nodes=1) as cluster:
            play(folder, cluster.address)
            cluster.settle()
            yield cluster


def test_the_page_follows_a_lock_to_the_other_host(page, shop):
    page.open(f"http://{shop.nodes[0].http}/#entry=cart")
    page.see(".cause[open] .chain", "prices.*refresher.*Which waited for.*stock-1")
    page.see(".tier.culprit .name", "^stock$")
    page.see(".card", r"^Endpoints.*GET /carts/\*")
    page.click("Open a request that it slowed")
    page.see(
        ".followed", "cart-1, waiting on lock prices.*proven.*refresher.*stock-1, running on a CPU"
    )


def test_the_page_shows_the_function_that_rose_in_a_flame_graph(page, shop):
    page.open(f"http://{shop.nodes[0].http}/#entry=stock&percentile=50")
    page.see(".cause summary", "rebuild_index")
    page.script("document.querySelectorAll('.cause').forEach(cause => cause.open = true)")
    page.see(".chain", "stock-1.*Function.*rebuild_index")
    script = """return [...document.querySelectorAll('.frame')]
        .map(frame => [frame.innerText, frame.style.cssText])"""
    # The baseline's last window may hold the first slow request, so it need not be wholly new.
    red = [
        name for name, style in page.script(script) if re.search(r"--bad\) (3[5-9]|4\d)%", style)
    ]
    assert "rebuild_index" in red and "list_levels" in page.texts(".frame")


def test_the_page_finds_requests(page, shop):
    def found(**fields):
        page.open(f"http://{shop.nodes[0].http}/#view=find")
        for name, value in fields.items():
            page.find(f"[name={name}]").send_keys(value)
        page.find("[name=find]").send_keys(Keys.ENTER)
        page.see("[name=find]")
        return page

    found(endpoint="GET /offers").see("tbody", r"^(?!.*/carts).*GET /offers")
    found(tier="stock", host="stock-1").see("tbody", r"^(?!.*/carts).*GET /levels")
    found(client="192.0.2.1").see(".card", "No request .* matches")
    found(trace_id=TRACE, client="127.0.0.1").see(".card", "1 found.*failed.*POST /checkout")
    page.click("", among="tbody a")
    page.see(".card", f"^A request for POST /checkout.*failed, 503.*trace {TRACE}")


def test_spans_land_in_the_applications_own_trace(tools, shop):
    with receiver() as (url, taken):
        shop.run("otlp", "--endpoint", url)
    spans = list(decode_spans(b"".join(body for *_, body in taken)))
    (ours,) = (span for span in spans if base64.b64decode(span["traceId"]).hex() == TRACE)
    assert (ours["name"], ours["status"]) == ("POST /checkout", {"code": 2})
    assert base64.b64decode(ours["parentSpanId"]).hex() == "00f067aa0ba902b7"
    assert sum("status" in span for span in spans) == 1


@pytest.mark.parametrize("flags", [[], ["--slower-than=20ms"]], ids=["all", "slow"])
def test_the_stack_export_has_the_frames_and_still_all_the_time(shop, flags):
    only = "--entry=stock", "--origin=internal", *flags
    lines = shop.run("stacks", *only).splitlines()
    stacks = {stack: int(ns) for stack, ns in (line.rsplit(" ", 1) for line in lines)}
    requests = shop.lines("requests", *only)
    assert flags or sum(stacks.values()) == sum(request["latency_ns"] for request in requests)
    risen = sum(ns for stack, ns in stacks.items() if "main;list_levels;rebuild_index" in stack)
    assert risen > 0.5 * sum(ns for stack, ns in stacks.items() if "[cpu]" in stack)
