"""Times the everyday answers about a day of a fleet: over HTTP, as commands and on the page.

The day is twelve minutes of stitched results, repeated, with an incident every two hours.
"""

import argparse
import json
import time
from itertools import count
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import urlopen

from lab.bench.inputs import fleet_command
from lab.bench.watch import spread
from lab.grade.truth import Json
from lab.rig.cluster import Cluster
from lab.rig.programs import STITCH_LAB, flags, output
from lab.rig.waiting import wait_until
from tests.browser import Page

FLAGS = ["--disk=30G", "--", "--keep-events=1s"]
DAY = 86400
# The question, its parameters, and the page's view of it.
QUESTIONS: dict[str, tuple[str, dict[str, str], str]] = {
    "services": ("services", {}, "services"),
    "services_tier": ("services", {"tier": "ledger"}, "services"),
    "profile": ("profile", {}, "profile"),
    "profile_p99": ("profile", {"percentile": "99"}, "profile"),
    "peers": ("why", {"host": "order-2", "against": "peers"}, "latency"),
    "incidents": ("incidents", {}, "incidents"),
}
NOTE_WHEN_SHOWN = """new MutationObserver(() => {
    if (document.querySelector('main')?.ariaBusy === 'false') window.shown ??= performance.now();
}).observe(document, {subtree: true, attributeFilter: ['aria-busy']})"""


def make_day(data: Path, hosts: int) -> None:
    with Cluster(data, 1, FLAGS) as cluster:
        load = dict(hosts=hosts, shape="lean", rate=100, seconds=720, flat_out=True, threads=2)
        incident = dict(incident_from=0.85, incident_to=0.93)
        output(*fleet_command(cluster=cluster.address, **load, **incident))
        cluster.settle(600)
    output(STITCH_LAB, "repeat", "--data", cluster.nodes[0].data)


def time_one(cluster: Cluster, page: Page, way: str, name: str, day: str) -> float:
    question, own, view = QUESTIONS[name]
    parameters = own | {"range": day}
    url = f"http://{cluster.nodes[0].http}"
    if way == "page":
        page.open_with(f"{url}/#{urlencode(parameters | {'view': view})}", NOTE_WHEN_SHOWN)
        shown = wait_until(lambda: page.script("return window.shown"), "the page")
        trouble = "".join(page.texts(".banner.bad"))
        if trouble and "has not answered" not in trouble:
            raise RuntimeError(trouble)
        return float(shown)
    before = time.monotonic()
    if way == "command":
        cluster.run(question, *flags(**parameters))
    else:
        with urlopen(f"{url}/api/v1/{question}?{urlencode(parameters)}") as reply:
            reply.read()
    return 1000 * (time.monotonic() - before)


def time_all(cluster: Cluster, page: Page, repeats: int) -> Json:
    """In milliseconds. No range is asked for twice, since stitchers remember their replies."""
    cluster.settle()
    ends = count(cluster.lines("services")[0]["to_ns"] // 10**9, -1)
    times: dict[str, list[float]] = {}
    for way in ["api", "command", "page"] * repeats:
        for name, end in zip(QUESTIONS, ends):
            took = time_one(cluster, page, way, name, f"{end - DAY}..{end}")
            times.setdefault(f"{name}_{way}_ms", []).append(took)
        page.open("about:blank")
    listed = len(cluster.lines("incidents"))
    return {"incidents": listed} | {name: spread(times[name]) for name in sorted(times)}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tests.everyday_speed", description=__doc__)
    parser.add_argument("data", type=Path, help="a folder for the day, which is made only once")
    parser.add_argument("--hosts", type=int, default=600)
    parser.add_argument("--repeats", type=int, default=7)
    options = parser.parse_args()
    if not options.data.exists():
        make_day(options.data, options.hosts)
    with Cluster(options.data, 1, FLAGS) as cluster, (page := Page(options.data)).driver:
        print(json.dumps(time_all(cluster, page, options.repeats)))


if __name__ == "__main__":
    main()
