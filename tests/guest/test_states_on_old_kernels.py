"""Older kernels close a socket only after `close` has returned, and tell of no FIN's arrival."""

import json
from pathlib import Path

from tests.collector import lookups
from tests.collector import socket_states as states
from tests.collector.tracing import Trace

SCOPE = "/sys/fs/cgroup/states"


def test_connections_states_are_reported(guest):
    guest.run(f"mkdir {SCOPE}")
    with guest.record(f"--cgroup={SCOPE}") as recording:
        ports = guest.run(
            f"echo $$ >{SCOPE}/cgroup.procs; cd {Path(__file__).parents[2]}\n"
            "/usr/bin/python3 -m tests.collector.lookups\n"
            "/usr/bin/python3 -m tests.collector.socket_states"
        )
    trace = Trace(recording.path)
    states.check_endings(trace, json.loads(ports))
    states.check_dials(trace)
    states.check_survey(trace)
    trace.events = [e for e in trace.events if (e["object"] or {}).get("kind") == "other"]
    lookups.check(trace, "DNS lookup")
