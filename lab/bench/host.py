"""Plays one traced host of the payments application, for a run on many machines.

Start it on each machine with the same flags but for --index. The machines take the roles ledger,
order and gateway in turn. The first ledger serves a tenth of the order hosts, and in the middle
third of the run a thread there holds a lock for long. Gather the folders' truth files for
`python3 -m lab.grade`.
"""

import argparse
import random
import subprocess
import time
from pathlib import Path

from lab.grade.truth import thin_out
from lab.rig.programs import STITCH, STITCH_LAB, flags

ROLES = "ledger", "order", "gateway"
PEERS = 3
PORT = 9000
GRACE_SECONDS = 5


def peers_of(index: int, options: argparse.Namespace) -> str:
    behind = options.hosts[index % 3 - 1 :: 3]
    peers = random.Random(options.seed + index).sample(behind, min(PEERS, len(behind)))
    if index % 30 == 1 and behind[0] not in peers:
        peers[0] = behind[0]
    return ",".join(f"{peer}:{PORT}" for peer in peers)


def server_command(name: str, options: argparse.Namespace) -> list[str]:
    role = ROLES[options.index % 3]
    own = dict(host=name, listen=f"0.0.0.0:{PORT}", truth=options.folder, data=options.folder)
    if role == "ledger":
        own["sync_one_in"] = 0
    else:
        own["peers"] = peers_of(options.index, options)
    if options.index == 0:
        third = options.seconds / 3
        own |= dict(incident="hold", incident_after=third, incident_for=third, incident_ms=150)
    collect = flags(cluster=options.cluster, host=name, tier=role, spool=options.folder / "spool")
    server = str(STITCH_LAB), "payments", role, *flags(seed=options.seed, **own)
    return [str(STITCH), "collect", *collect, "--", *server]


def play(options: argparse.Namespace) -> int:
    name = f"{ROLES[options.index % 3]}-{options.index // 3 + 1}"
    options.folder.mkdir(parents=True, exist_ok=True)
    with subprocess.Popen(server_command(name, options)) as collector:
        time.sleep(max(0, options.start - time.time()))
        if name.startswith("gateway"):
            load = flags(host=f"load-{name}", peers=f"127.0.0.1:{PORT}", truth=options.folder)
            load += flags(seed=options.seed, rate=options.rate, seconds=options.seconds)
            subprocess.run([STITCH_LAB, "payments", "load", *load])
        time.sleep(max(0, options.start + options.seconds + GRACE_SECONDS - time.time()))
        collector.terminate()
    thin_out(options.folder, options.truth_every)
    return collector.returncode


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.host", description=__doc__)
    parser.add_argument("hosts", nargs="+", help="every machine's address")
    parser.add_argument("--index", type=int, required=True, help="this machine's place among them")
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--folder", type=Path, required=True, help="for the spool and the truth")
    parser.add_argument("--start", type=float, required=True, help="of the load, in Unix seconds")
    parser.add_argument("--seconds", type=float, default=90)
    parser.add_argument("--rate", type=float, default=20, help="requests/s of each gateway")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--truth-every", type=int, default=1, help="keep one request in so many")
    raise SystemExit(play(parser.parse_args()))
