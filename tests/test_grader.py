"""The grader must notice each kind of wrong answer."""

import pytest

from lab.grade.entries import compare_entries
from lab.grade.graphs import score_graphs
from lab.grade.holders import score_holders
from lab.grade.truth import Truth
from lab.grade.verdict import Grade, judge

INCIDENT = {
    "type": "incident",
    "name": "compaction",
    "host": "back",
    "kind": "lock",
    "lock": "0x1000",
    "holder": {"tid": 9},
}
CAUSE = {"host": "back", "kind": "lock", "lock": "0x1000", "holder": {"tid": 9}, "share": 0.95}


def place(host, request):
    """Two overlapping requests, each on connections of its own."""
    return {
        "host": host,
        "client": f"127.0.0.1:{5000 + request}",
        "start_mono_ns": 100 + request,
        "end_mono_ns": 900 + request,
    }


@pytest.fixture
def truth():
    return Truth(
        {"type": "hop", "request": request, "hop": hop, "parent": parent, **place(host, request)}
        for request in (1, 2)
        for hop, parent, host in ((1, None, "front"), (2, 1, "back"))
    )


@pytest.fixture
def graphs():
    return [
        {
            "id": f"graph-{request}",
            "latency_ns": 800,
            "complete": True,
            "doubts": [],
            "tiers": {"front": 300, "back": 500},
            "blame": [{"kind": "cpu", "ns": 800}],
            "hops": [
                {"parent": None, "evidence": "proven", **place("front", request)},
                {"parent": 0, "evidence": "proven", **place("back", request)},
            ],
        }
        for request in (1, 2)
    ]


def faults(truth, graphs):
    counts = score_graphs(truth, graphs).counts
    return tuple(counts[name] for name in ("exact", "wrong", "wrong_proven", "missing"))


def test_right_graphs_pass(truth, graphs):
    assert faults(truth, graphs) == (2, 0, 0, 0)


def test_planted_wrong_join_fails(truth, graphs):
    first, second = (graph["hops"] for graph in graphs)
    first[1], second[1] = second[1], first[1]
    second[1]["evidence"] = "inferred"
    assert faults(truth, graphs) == (0, 2, 1, 0)


def test_a_graph_that_lacks_a_callee_is_false_only_without_a_doubt(truth, graphs):
    for graph in graphs:
        graph["hops"].pop()
    graphs[0].update(complete=False, doubts=["gap"])
    counts = score_graphs(truth, graphs).counts
    assert (counts["complete"], counts["false_complete"], counts["false_undoubted"]) == (1, 1, 1)
    graphs[0]["doubts"] = []
    counts = score_graphs(truth, graphs).counts
    assert (counts["complete"], counts["false_complete"], counts["false_undoubted"]) == (1, 1, 2)


@pytest.mark.parametrize("origin, invented", [("outside", 1), ("internal", 0), ("unknown", 0)])
def test_a_callee_is_an_invented_request_only_if_it_is_said_to_be_from_outside(
    truth, graphs, origin, invented
):
    callee = graphs[0]["hops"].pop() | {"parent": None}
    graphs.append(graphs[0] | {"id": "callee", "hops": [callee], "origin": origin})
    assert score_graphs(truth, graphs).counts["invented"] == invented


def test_a_call_under_a_hop_that_the_truth_lacks_is_wrong_even_if_that_hung(truth, graphs):
    del truth.hops[0]
    graphs[0]["hops"][0]["flags"] = ["no_reply"]
    assert faults(truth, graphs) == (1, 1, 1, 0)


def test_missing_link_is_not_a_wrong_one(truth, graphs):
    graphs[0]["hops"].pop()
    assert faults(truth, graphs) == (1, 0, 0, 1)


def test_unmatched_request_is_a_miss(truth, graphs):
    assert faults(truth, graphs[1:]) == (1, 0, 0, 1)


def test_one_exchange_given_twice_is_not_exact(truth, graphs):
    graphs[0]["hops"].append(graphs[0]["hops"][1])
    assert faults(truth, graphs) == (1, 0, 0, 0)


def share_one_connection(truth, graphs, **marks):
    for hop, graph in zip(truth.hops[1::2], graphs):
        graph["hops"][1]["client"] = hop["client"] = "127.0.0.1:6000"
        hop.update({name: values[hop["request"] - 1] for name, values in marks.items()})
    return [graph["hops"][1] for graph in graphs]


def test_overlapping_hops_are_told_apart_by_stream(truth, graphs):
    first, second = share_one_connection(truth, graphs, stream=(1, 3))
    first["stream"], second["stream"] = 1, 3
    assert faults(truth, graphs) == (2, 0, 0, 0)
    first["stream"], second["stream"] = 3, 1
    assert faults(truth, graphs) == (0, 2, 2, 0)


def test_pipelined_hops_are_told_apart_by_order(truth, graphs):
    first, second = share_one_connection(truth, graphs, pipelined=(True, True))
    assert faults(truth, graphs) == (2, 0, 0, 0)
    graphs[0]["hops"][1], graphs[1]["hops"][1] = second, first
    assert faults(truth, graphs) == (0, 2, 2, 0)


def test_phantom_entry_fails_count_and_p99(truth, graphs):
    truth.clients = {request: {"latency_ns": 900} for request in (1, 2)}
    entries = compare_entries(truth, graphs)
    assert entries.count_fits() and entries.p99_fits()
    entries = compare_entries(truth, [*graphs, graphs[0] | {"latency_ns": 10**9}])
    assert not entries.count_fits() and not entries.p99_fits()


def test_entries_count_what_hung_and_not_what_no_server_got(truth, graphs):
    truth.clients = {
        request: {"request": request, "latency_ns": 9, "ok": False} for request in (1, 3)
    }
    truth.unanswered = [{"request": 2, "latency_ns": 9}]
    assert compare_entries(truth, graphs).made == 2


def test_tiers_must_add_up(truth, graphs):
    graphs[0]["tiers"]["back"] += 9
    assert score_graphs(truth, graphs).counts["bad_sums"] == 1


def test_last_waker_is_not_the_holder():
    lock = {"host": "back", "lock": "0x1000"}
    truth = Truth(
        [
            {"type": "hold", "tid": 9, "start_mono_ns": 0, "end_mono_ns": 100, **lock},
            {"type": "hold", "tid": 8, "start_mono_ns": 100, "end_mono_ns": 110, **lock},
            {"type": "wait", "request": 1, "start_mono_ns": 10, "end_mono_ns": 110, **lock},
        ]
    )
    row = {"kind": "lock", "host": "back", "holder": {"tid": 8}, "ns": 100}
    assert score_holders(truth, {1: {"blame": [row]}}) == {"held_ns": 100, "held_right_ns": 10}


def test_true_verdict_passes():
    assert judge(Truth([INCIDENT]), {"causes": [CAUSE]}).right


@pytest.mark.parametrize(
    "change",
    [{"host": "front"}, {"kind": "queue"}, {"lock": "0x1040"}, {"holder": None}],
)
def test_wrong_verdict_fails(change):
    assert not judge(Truth([INCIDENT]), {"causes": [CAUSE | change, CAUSE]}).right


@pytest.mark.parametrize(
    "change, grade",
    [({}, Grade.RIGHT), ({"kind": "queue"}, Grade.VAGUE), ({"host": "front"}, Grade.WRONG)],
)
def test_a_verdict_in_the_right_place_is_vague(change, grade):
    assert judge(Truth([INCIDENT]), {"causes": [CAUSE | change]}).grade is grade


@pytest.mark.parametrize(
    "share, direct, fits", [(0.6, 0.6, True), (1, 0.6, True), (1, 1, False), (0.45, 0.45, False)]
)
def test_shares_are_held_against_what_the_application_logged(share, direct, fits):
    """Of a rise of 100, it logged 60 as lost to the incident."""
    lines = [
        INCIDENT | {"name": "hold"},
        {"type": "client", "request": 1, "start_ns": 0, "latency_ns": 10},
        {"type": "client", "request": 2, "start_ns": 5, "latency_ns": 110},
        {"type": "delay", "request": 2, "incident": "hold", "ns": 60},
    ]
    why = {
        "causes": [CAUSE | {"share": share, "direct_ns": 100 * direct}],
        "rise_ns": 100,
        "baseline": {"from_ns": 0, "to_ns": 50},
        "range": {"from_ns": 50, "to_ns": 200},
    }
    assert judge(Truth(lines), why).right == fits


def test_a_share_with_no_log_does_not_pass():
    assert not judge(Truth([INCIDENT]), {"causes": [CAUSE | {"share": 0.6}]}).right
    elsewhere = {"host": "front"}
    causes = [CAUSE | {"share": 0.5}, CAUSE | elsewhere | {"share": 0.5}]
    assert not judge(Truth([INCIDENT, INCIDENT | elsewhere]), {"causes": causes}).right


def test_the_lesser_of_two_incidents_may_not_be_first():
    greater, lesser = {"share": 0.7}, {"share": 0.3, "host": "front"}
    truth = Truth([INCIDENT | greater, INCIDENT | lesser])
    assert judge(truth, {"causes": [CAUSE | greater, CAUSE | lesser]}).right
    assert not judge(truth, {"causes": [CAUSE | lesser, CAUSE | greater]}).named
