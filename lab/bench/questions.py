"""Times each question that the page and a user ask, over HTTP and as a whole command."""

import argparse
import json
import time
from collections.abc import Callable
from functools import partial
from urllib.parse import urlencode
from urllib.request import urlopen

from lab.bench.watch import spread
from lab.grade.product import Source
from lab.grade.truth import Json


def time_questions(cluster: str, http: str, seconds: float, since: str = "-15m") -> Json:
    """In milliseconds. `since` is where the long range begins."""
    source = Source("--cluster", cluster)
    times: dict[str, list[float]] = {}

    def timed(name: str, ask: Callable[[], object]) -> None:
        before = time.monotonic()
        ask()
        times.setdefault(name, []).append(1000 * (time.monotonic() - before))

    def get(path: str, **parameters: str) -> bytes:
        with urlopen(f"http://{http}{path}?{urlencode(parameters)}") as reply:
            return bytes(reply.read())

    long = f"{since}..now"
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        slowest = partial(get, "/api/v1/requests", range=long, slowest="8")
        request = json.loads(slowest().splitlines()[0])["id"]
        timed("why_command", partial(source.one, "why", f"--range={long}"))
        timed("show_command", partial(source.one, "show", request))
        timed("why", partial(get, "/api/v1/why", range=long))
        timed("why_latest", partial(get, "/api/v1/why"))
        timed("show", partial(get, f"/api/v1/requests/{request}"))
        timed("slowest", slowest)
        timed("heatmap", partial(get, "/api/v1/heatmap", range=long))
        timed("metrics", partial(get, "/metrics"))
    return {f"{name}_ms": spread(samples) for name, samples in times.items()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.questions", description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("http", help="a stitcher's --http address")
    parser.add_argument("seconds", type=float)
    parser.add_argument("--since", default="-15m", help="where the long range begins")
    options = parser.parse_args()
    print(json.dumps(time_questions(options.cluster, options.http, options.seconds, options.since)))
