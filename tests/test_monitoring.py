"""The metrics, the shipped alerts and the dashboard, with real Prometheus and Alertmanager."""

import http.server
import json
import re
import threading
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest
import yaml

from lab.rig.api import get
from lab.rig.cluster import Cluster
from lab.rig.network import free_port
from lab.rig.processes import running
from lab.rig.programs import ROOT, STITCH_LAB, output
from lab.rig.waiting import wait_until

PACKAGING = ROOT / "packaging"
HOSTILE = 'a"\\\x1b[2J;{{'


def start_pager(stack):
    """A webhook. Returns its URL, and the alerts that it has been sent."""
    alerts = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            alerts.extend(
                json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"]
            )
            self.send_response(200)
            self.end_headers()

    server = stack.enter_context(http.server.HTTPServer(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever, args=[0.05]).start()
    stack.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}", alerts


@pytest.fixture(scope="module")
def watched(tools, tmp_path_factory):
    """A cluster with an incident from its eighth second on. The rules are stricter and quicker."""
    folder = tmp_path_factory.mktemp("monitoring")
    with ExitStack() as stack:
        cluster = stack.enter_context(Cluster(folder / "cluster", nodes=1))
        webhook, alerts = start_pager(stack)
        prometheus, manager = f"127.0.0.1:{free_port()}", f"127.0.0.1:{free_port()}"
        text = re.sub(r"for: \w+", "for: 2s", (PACKAGING / "alerts.yml").read_text())
        rules = yaml.safe_load(text.replace('le="0.5"', 'le="0.01"').replace("0.99)", "0.9999)"))
        files = {
            "rules": rules,
            "scraper": {
                "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
                "scrape_configs": [
                    {"job_name": "s", "static_configs": [{"targets": [cluster.nodes[0].http]}]}
                ],
                "rule_files": ["rules"],
                "alerting": {"alertmanagers": [{"static_configs": [{"targets": [manager]}]}]},
            },
            "manager": {
                "route": {
                    "receiver": "pager",
                    "group_by": ["alertname"],
                    "group_wait": "0s",
                    "group_interval": "1s",
                },
                "receivers": [{"name": "pager", "webhook_configs": [{"url": webhook}]}],
            },
        }
        for name, content in files.items():
            (folder / name).write_text(json.dumps(content))
        fleet = (
            "--hosts=3 --seconds=800 --shape=lean --rate=9000 --incident-from=0.01 --incident-to=1"
        )
        for command in (
            [
                *"unshare --mount --map-root-user sh -c".split(),
                # Debian's build reads its templates from there, and it is only unpacked.
                f'mount --bind {tools}/../share /usr/share && exec "$0" "$@"',
                tools / "prometheus-alertmanager",
                "--config.file=manager",
                "--storage.path=alerts",
                f"--web.listen-address={manager}",
                "--cluster.listen-address=",
            ],
            [
                tools / "prometheus",
                "--config.file=scraper",
                "--storage.tsdb.path=db",
                f"--web.listen-address={prometheus}",
            ],
            [
                STITCH_LAB,
                "fleet",
                *fleet.split(),
                f"--prefix={HOSTILE}",
                f"--cluster={cluster.address}",
            ],
        ):
            stack.enter_context(running(command, cwd=folder))

        def query(expression):
            answer = get(prometheus, f"query?query={urllib.parse.quote(expression)}").lines()
            return answer and answer[0]["data"]["result"]

        yield SimpleNamespace(cluster=cluster, alerts=alerts, query=query)


@pytest.mark.parametrize("name", ["StitchLatencyRose", "StitchBudgetBurns"])
def test_the_page_that_alertmanager_sends_names_the_cause(watched, name):
    def paged():
        alerts = [alert for alert in watched.alerts if alert["labels"]["alertname"] == name]
        return [alert for alert in alerts if "compactor" in alert["annotations"]["summary"]]

    alert = wait_until(paged, "an alert with the cause")[0]
    cause = watched.cluster.json("why")["causes"][0]
    assert alert["labels"]["entry"] == "gateway"
    assert f"on {cause['host']} waiting on lock {cause['lock']}" in alert["annotations"]["summary"]


def test_every_query_of_the_dashboard_has_an_answer(watched):
    panels = json.loads((PACKAGING / "grafana.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    assert len(queries) > 10
    for text in queries:
        filled = text.replace("$job", "s").replace("$__rate_interval", "1m")
        wait_until(lambda: watched.query(filled), text, 60)
    (calls,) = (panel for panel in panels if panel["title"] == "Busiest calls between tiers")
    text = calls["targets"][0]["expr"].replace("$job", "s").replace("$__rate_interval", "1m")
    pairs = {(row["metric"]["caller"], row["metric"]["callee"]) for row in watched.query(text)}
    assert pairs >= {("gateway", "order"), ("order", "ledger")}
    (heaviest,) = watched.query("topk(1, stitch_blame_seconds)")
    assert (heaviest["metric"]["tier"], heaviest["metric"]["kind"]) == ("ledger", "lock")


def test_the_metrics_are_well_formed_and_are_those_that_the_rules_use(watched, tools):
    wait_until(lambda: watched.query("count(stitch_host_lag_seconds) == 3"), "every host's lag")
    hosts = {series["metric"]["host"] for series in watched.query("stitch_host_lag_seconds")}
    assert hosts == {host["host"] for host in watched.cluster.json("status")["hosts"]}
    status = watched.cluster.run("status")
    assert "\\x1b[2J" in status and "\x1b" not in status
    metrics = get(watched.cluster.nodes[0].http, "/metrics").body
    output(tools / "promtool", "check", "metrics", input=metrics)
    for name in re.findall(r"stitch_\w+", (PACKAGING / "alerts.yml").read_text()):
        assert f"# TYPE {re.sub('_(bucket|count)$', '', name)} " in metrics


def test_alerts_fire_on_trouble_only(tools):
    output(tools / "promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml"))
