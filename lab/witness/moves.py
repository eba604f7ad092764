"""Starts moves of streams, so that the faults which follow at once fall in their middle."""

import contextlib
import json
import shutil
import time
from collections.abc import Callable, Iterator

from lab.rig.api import get
from lab.rig.members import Member
from lab.rig.programs import STITCH
from lab.witness.history import Entry
from lab.witness.stage import PATIENCE, Stage


@contextlib.contextmanager
def leaving(stage: Stage, node: Member) -> Iterator[None]:
    """The block begins as the drain does. Afterwards the drain must end, and a new node joins."""
    stage.wanted.discard(node)
    command = [STITCH, "drain", f"--cluster={stage.address}", _address(stage, node)]
    drain = stage.client(f"drain-{len(stage.clients)}", command)
    _catch(stage, node, "leaving", lambda row: not row or row["draining"])
    yield
    stage.wanted.discard(node)  # A fault may have restarted it.
    stage.wait_for(f"{node.name} to drain", lambda: not node.alive())
    drain.kill()
    said = node.log.read_text(errors="replace").splitlines()[-1]
    if (code := node.child.returncode) and "this data folder was drained" not in said:
        stage.history.add("exit", who=node.name, code=code, said=said)
    shutil.rmtree(node.data)
    stage.start(node)


@contextlib.contextmanager
def joining(stage: Stage, node: Member) -> Iterator[None]:
    """The block begins as a new node becomes a member, and is to get its part of the streams."""
    with leaving(stage, node):
        pass
    _catch(stage, node, "joining", lambda row: bool(row) and row["live"] and not row["draining"])
    yield


def _address(stage: Stage, node: Member) -> str:
    return stage.address.split(",")[stage.nodes.index(node)]


def _catch(stage: Stage, node: Member, what: str, begun: Callable[[Entry], bool]) -> None:
    """`begun` gets the node's row in another's status. A move is too brief for `wait_for`."""
    other = next(one for one in stage.nodes if one is not node)
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        if (reply := get(other.http, "status", 5)).status == 200:
            rows = json.loads(reply.body)["nodes"]
            row: Entry = next((r for r in rows if r["address"] == _address(stage, node)), {})
            if begun(row):
                streams = row.get("owned", 0) + row.get("followed", 0)
                stage.history.add(what, who=node.name, streams=streams)
                return
        time.sleep(0.02)
    raise TimeoutError(f"{node.name} to be {what}")
