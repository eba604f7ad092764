"""A resolver's datagrams have frames, and their names leave the host only with --name-routes."""

from tests.collector import lookups


def test_a_lookup_has_its_outcome_and_no_name(record):
    with record() as recorder:
        lookups.look_up()
    lookups.check(recorder.trace, "DNS lookup")
    assert "wilhelmina" not in str(recorder.trace.lines).lower()


def test_a_name_is_masked_as_a_path_is(record):
    with record("--name-routes") as recorder:
        lookups.look_up()
    lookups.check(recorder.trace, "DNS lookup of *.wilhelmina.test")


def test_no_datagram_is_read_with_kernel_only(record):
    with record("--kernel-only") as recorder:
        lookups.look_up()
    assert not recorder.trace.find(type="frame")
