"""Starts hosts of the synthetic payments application."""

import shlex
import shutil
from typing import Mapping, Optional, Sequence
from urllib.request import urlopen

from lab.grade.truth import NO_REQUEST
from lab.rig.network import free_address, is_listening
from lab.rig.programs import STITCH_LAB, flags
from lab.rig.waiting import wait_until
from lab.suite.run import CALM_SECONDS, INCIDENT_SECONDS, Run

Options = Mapping[str, object]


def host(
    run: Run,
    name: str,
    peers: Sequence[str] = (),
    options: Options = {},
    traced: bool = True,
) -> str:
    """The role is the name up to its dash. Returns the host's address."""
    role = name.partition("-")[0]
    settings = {
        "listen": free_address(),
        "host": name,
        "seed": run.seed,
        "data": run.scratch,
        "incident_after": CALM_SECONDS,
        "incident_for": INCIDENT_SECONDS,
        **({"truth": run.folder} if traced else {}),
        **({"peers": ",".join(peers)} if peers else {}),
        # The disk is shared with the recordings, and its stalls would be incidents of their own.
        **({"sync_one_in": 0} if role == "ledger" else {}),
        **options,
    }
    command = STITCH_LAB, "payments", role, *flags(**settings)
    return run.serve(name, role if traced else None, str(settings["listen"]), *command)


def tiers(
    run: Run,
    options: Optional[Mapping[str, Options]] = None,
    roles: Sequence[str] = ("ledger", "order", "gateway"),
    hosts: int = 2,
) -> list[str]:
    """Starts the tiers from the back. `options` are by role or host. Returns the last addresses."""
    given = options or {}
    peers: list[str] = []
    for role in roles:
        names = [f"{role}-{number + 1}" for number in range(hosts)]
        peers = [
            host(run, name, peers, {**given.get(role, {}), **given.get(name, {})}) for name in names
        ]
    return peers


def order_beside_ledger(run: Run) -> str:
    """One host with two traced processes, of which one calls the other."""
    front, back = free_address(), free_address()
    commands = []
    for role, own in ("ledger", flags(listen=back)), (
        "order",
        flags(listen=front, peers=back),
    ):
        folder = run.scratch / role  # Both would write the same truth file.
        folder.mkdir()
        run.callback(shutil.copy, folder / "both.truth.jsonl", run.folder / f"{role}.truth.jsonl")
        common = flags(host="both", truth=folder, data=folder)
        commands.append(shlex.join([str(STITCH_LAB), "payments", role, *common, *own]))
    script = f"{' & '.join(commands)} & trap 'kill $(jobs -p); wait' TERM; wait"
    run.serve("both", "both", front, "bash", "-c", script)
    wait_until(lambda: is_listening(back), "ledger")
    return front


def traced_late(run: Run) -> str:
    """Collectors attach only once the order host has opened its connections to the ledger."""
    ledger = host(run, "ledger-1", options={"truth": run.folder}, traced=False)
    order = host(run, "order-1", [ledger], {"truth": run.folder}, traced=False)
    urlopen(f"http://{order}/pay/{NO_REQUEST}/1/1").close()
    run.attach("ledger-1", "ledger")
    run.attach("order-1", "order")
    return order
