"""What the collector reports of connections' states: src/trace/event/socket_state.h."""

import pytest
from tracing import in_new_network

from tests.collector import socket_states as states


@pytest.mark.parametrize("flags", [(), ("--kernel-only",)])
def test_each_end_tells_who_closed_first_and_what_was_unread(record, flags):
    with record(*flags) as recorder:
        ports = states.end_in_every_way()
    states.check_endings(recorder.trace, ports)


def test_a_connect_that_fails_says_how_and_whom_it_called(record):
    with record() as recorder:
        in_new_network(states.dial)
    states.check_dials(recorder.trace)


def test_the_survey_tells_only_of_connections_with_input_and_no_output_since(record):
    with record() as recorder:
        states.leave_waiting()
    states.check_survey(recorder.trace)
