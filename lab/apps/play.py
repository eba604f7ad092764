"""Records one application through a calm and its incidents."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from dataclasses import asdict, dataclass, field
from pathlib import Path

from lab.apps.catalogue import APPLICATIONS
from lab.apps.estate import Estate
from lab.apps.users import start_load
from lab.rig.namespaces import ISOLATE
from lab.rig.programs import ROOT

CLIENTS = "clients.truth.jsonl"
FACTS = "facts.txt"
WARM_UP = 30  # Seconds of load before tracing starts.


@dataclass
class Timeline:
    """In Unix seconds."""

    calm: tuple[float, float]
    incidents: dict[str, tuple[float, float]] = field(default_factory=dict)
    load: float = 0  # The machine's load average at the end, for each CPU.

    @staticmethod
    def read(recordings: Path) -> "Timeline":
        return Timeline(**json.loads((recordings / FACTS).read_text()))


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--only", nargs="*", metavar="INCIDENT", help="with no name, just the calm")
    add("--calm", type=float, default=120, help="seconds before the first incident")
    add("--incident", type=float, default=35, help="seconds that each lasts")
    add("--rest", type=float, default=65, help="seconds between two")
    eight = sorted(os.sched_getaffinity(0))[:8]
    add("--cpus", type=int, nargs="+", default=eight, help="the hosts share them out")
    add("--tools", type=Path, default=ROOT / "build/apps-tools", help="from tools/fetch-apps")
    add("--collect", default="", metavar="FLAGS", help="more flags for the collectors")


def pause(seconds: float) -> tuple[float, float]:
    start = time.time()
    time.sleep(seconds)
    return start, time.time()


def play(name: str, folder: Path, options: argparse.Namespace) -> None:
    kind, recordings = APPLICATIONS[name], folder / "recordings"
    recordings.mkdir(parents=True)
    with Estate(kind.places, options.cpus, folder) as estate:
        application = kind(estate, Path(options.tools), recordings / CLIENTS)
        application.start()
        start_load(application.streams(), application.client)
        time.sleep(WARM_UP)
        estate.trace(recordings, options.collect)
        timeline = Timeline(pause(options.calm))
        for incident in kind.incidents:
            if options.only is not None and incident.name not in options.only:
                continue
            if timeline.incidents:
                time.sleep(options.rest)
            with ExitStack() as cure:
                start = time.time()
                incident.cause(application, cure)
                timeline.incidents[incident.name] = start, pause(options.incident)[1]
                time.sleep(2)  # So that the cure is in no window that is asked about.
        timeline.load = round(os.getloadavg()[1] / (os.cpu_count() or 1), 1)
        (recordings / FACTS).write_text(json.dumps(asdict(timeline)))


def record(name: str, folder: Path, options: argparse.Namespace) -> None:
    """Plays it in namespaces of its own. What an unfinished run left in the folder goes."""
    shutil.rmtree(folder / "recordings", ignore_errors=True)
    subprocess.run(
        [*ISOLATE, sys.executable, "-m", "lab.apps.play", name, folder],
        input=json.dumps(vars(options), default=os.path.abspath),
        env=os.environ | {"STITCH_CONFIG": ""},
        cwd=ROOT,
        text=True,
        check=True,
    )


if __name__ == "__main__":
    if os.getpid() != 1:
        sys.exit("it needs namespaces of its own: use python3 -m lab.apps")
    play(sys.argv[1], Path(sys.argv[2]), argparse.Namespace(**json.load(sys.stdin)))
