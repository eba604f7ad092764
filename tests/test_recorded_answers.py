"""Several questions about one recording of the corpus agree with each other."""

import json
import tarfile

import pytest

from lab.corpus.case import CORPUS, SUFFIX
from lab.rig.programs import ROOT, STITCH, output
from lab.suite.job import Job
from tests.collector import tls_servers
from tests.live.test_mended_scenarios import SEED


@pytest.fixture
def ask(tmp_path):
    def ask(case, *words):
        with tarfile.open(CORPUS / f"{case}{SUFFIX}") as archive:
            archive.extractall(tmp_path)
        lines = output(STITCH, *words, "--json", f"--input={tmp_path}/recordings").splitlines()
        return [json.loads(line) for line in lines]

    return ask


@pytest.mark.parametrize(
    "case", ["scenarios/lock_never_released", "verdicts/hang_at_a_recordings_end"]
)
def test_a_hang_is_listed_with_the_cause_that_why_gives(ask, case):
    (why,) = ask(case, "why")
    listed = ask(case, "incidents")[0]
    assert why["causes"][0]["text"] in listed["verdict"]


def test_every_arrow_of_a_trace_starts_in_a_slice(ask, tmp_path):
    for request in ask("graphs/calls_after_leaving", "requests")[:10]:
        trace = output(STITCH, "trace", f"--input={tmp_path}/recordings", request["id"])
        events = json.loads(trace)["traceEvents"]
        arrows = [each for each in events if each["ph"] == "s"]
        assert len(arrows) == len(request["hops"]) - 1
        for arrow in arrows:
            assert any(
                (each["ph"], each["pid"], each["tid"]) == ("X", arrow["pid"], arrow["tid"])
                and each["ts"] <= arrow["ts"] <= each["ts"] + each["dur"]
                for each in events
            )


def requests_of(fixture, folder):
    output("tar", "-xf", ROOT / f"tests/fixtures/{fixture}.tar.xz", "-C", folder)
    listed = output(STITCH, "requests", "--json", "--input", folder)
    return [json.loads(line) for line in listed.splitlines()]


def test_the_first_request_inside_tls_is_listed(tmp_path):
    tls_servers.check(requests_of("first_request_inside_tls", tmp_path), 8001)


def test_a_complete_request_to_varnish_has_at_most_one_fetch(tmp_path):
    found = requests_of("varnish_waiting_list", tmp_path)
    assert {len(each["hops"]) for each in found if not each["doubts"]} == {1, 2}


def test_a_callee_whose_certificate_has_expired_is_named_with_the_handshake(tmp_path):
    output("tar", "-xf", ROOT / "tests/fixtures/expired_certificate.tar.xz", "-C", tmp_path)
    sentence = output(STITCH, "why", "--input", tmp_path).splitlines()[0]
    assert "TLS handshakes with payments on payments-1 (127.0.0.1:8443) fail: app" in sentence


def test_time_inside_unread_http2_follows_the_wake_to_the_callees_cpu(ask):
    (why,) = ask("apps/solr", "why")
    assert (why["causes"][0]["kind"], why["causes"][0]["tier"]) == ("cpu", "solr"), why["verdict"]


def test_commits_that_hang_for_a_dead_standby_name_it(tmp_path):
    output("tar", "-xf", ROOT / "tests/fixtures/sync_standby_down.tar.xz", "-C", tmp_path)
    sentence = output(STITCH, "why", "--input", tmp_path).splitlines()[0]
    assert "db-1" in sentence
    assert "standby on standby-1" in sentence


def test_a_rise_begins_with_its_first_few_slow_requests(ask):
    """Two requests wait 1 s for DNS, and 2 s later most do."""
    (why,) = ask("verdicts/resolver_drops_queries", "why")
    assert why["range"]["to_ns"] - why["began_ns"] >= 11.5e9, why["verdict"]
    assert not why["others"]


def test_cause_is_named(tmp_path):
    """In a backlog of 3 s, only some of a pool's waits are followed to Redis."""
    output("tar", "-xf", ROOT / "tests/fixtures/redis_saves.tar.xz", "-C", tmp_path)
    (tmp_path / "recordings/recorded").touch()
    verdict = Job("redis_saves", SEED, tmp_path / "recordings").run().verdict
    assert verdict.right, verdict.detail


def why_of(fixture, folder):
    output("tar", "-xf", ROOT / f"tests/fixtures/{fixture}.tar.xz", "-C", folder)
    return json.loads(output(STITCH, "why", "--json", "--input", folder))


def test_a_stall_of_clients_that_then_catch_up_is_no_noise(tmp_path):
    """Most requests of the window in which its 8 s end are quick, and the calm is rough."""
    why = why_of("paused_pooler", tmp_path)
    assert why["state"] == "rise" and why["rise_ns"] > 7e9, why["verdict"]
    assert why["causes"][0]["tier"] == "pgbouncer"


def test_a_lock_comes_before_a_lesser_sleep_and_a_brief_stall_hides_neither(tmp_path):
    why = why_of("two_causes_and_a_stall", tmp_path)
    assert (why["percentile"], why["causes"][0]["kind"]) == (99, "lock"), why["verdict"]
    others = " ".join(other["verdict"] for other in why["others"])
    assert "order-1 sleeping" in others and "descriptor table" in others


def test_a_pause_behind_http2_has_the_whole_rise(tmp_path):
    """The suite's collection_pause_behind_http2. Workers that wake each other after the pause have
    each just had an answer from the database, which took none of that time.
    """
    output("tar", "-xf", ROOT / "tests/fixtures/pause_behind_http2.tar.xz", "-C", tmp_path)
    cause = json.loads(output(STITCH, "why", "--json", "--input", tmp_path))["causes"][0]
    assert cause.get("reason") == "a garbage collection" and cause["share"] > 0.9, cause["text"]
