"""Follows a cluster's answers through faults. It must share a clock with the cluster.

Prints a line every few seconds, then one for each phase, and last what the whole run shows.
"""

import argparse
import json
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import cached_property
from http.client import HTTPException
from urllib.request import ProxyHandler, build_opener

from lab.bench.watch import spread
from lab.grade.truth import Json

# Hosts that are cut off take their requests with them, so a window cannot be asked to have all.
ENOUGH = 0.6
POLL_SECONDS = 0.1
SAMPLE_SECONDS = 0.02
ROW_SECONDS = 2
WINDOW_SECONDS = 0.5


def ask(address: str, question: str) -> list[Json] | None:
    url = f"http://{address}/api/v1/{question}"
    try:
        with build_opener(ProxyHandler({})).open(url, timeout=30) as reply:
            return [json.loads(line) for line in reply]
    except (OSError, HTTPException):
        return None


@dataclass
class Sightings:
    """Of the windows, by their end."""

    address: str
    usual: float  # Requests that are made in one.
    newest: float = 0
    newest_whole: float = 0  # It lacks no host.
    latest: Json = field(default_factory=dict)  # The newest itself.
    ages: list[tuple[float, float, float]] = field(default_factory=list)  # When, and of those two.
    most: dict[int, int] = field(default_factory=dict)
    finals: dict[int, Json] = field(default_factory=dict)
    changed: set[int] = field(default_factory=set)
    failures: int = 0

    def look(self, since: str) -> None:
        windows = ask(self.address, f"windows?range={since}..now")
        self.failures += windows is None
        for window in windows or []:
            end = window["end_ns"]
            self.most[end] = max(self.most.get(end, 0), window["requests"])
            if window["final"] and self.finals.setdefault(end, window) != window:
                self.changed.add(end)
            if window["requests"] < ENOUGH * self.usual:
                continue
            if end / 1e9 >= self.newest:
                self.newest, self.latest = end / 1e9, window
            if not window["waiting_for"]:
                self.newest_whole = max(self.newest_whole, end / 1e9)

    def follow(self, end: float) -> None:
        while time.time() < end:
            time.sleep(POLL_SECONDS)
            self.look(f"{min(self.newest, time.time() - 6):.1f}")

    def sample(self, end: float) -> None:
        """Apart from the questions, so that one that hangs counts for as long as it does."""
        while (now := time.time()) < end:
            self.ages.append((now, now - self.newest, now - self.newest_whole))
            time.sleep(SAMPLE_SECONDS)

    def between(self, begin: float, end: float) -> Json:
        ages = [each for each in self.ages if begin <= each[0] < end]
        return {
            "age_s": spread([age for _, age, _ in ages]),
            "age_with_all_hosts_s": spread([age for _, _, age in ages]),
        }


class Users:
    """Each asks the next of five questions a second after its last answer."""

    def __init__(self, addresses: list[str]) -> None:
        self.addresses = addresses
        self.times: dict[str, list[float]] = defaultdict(list)
        self.failures: dict[str, int] = defaultdict(int)

    @cached_property
    def questions(self) -> dict[str, str]:
        (request,) = ask(self.addresses[0], "requests?slowest=1&range=-14s..-10s") or []
        host = request["hops"][-1]["host"]
        return {
            "why": "why",
            "why_host": f"why?host={host}",
            "slowest": "requests?slowest=20&range=-15m..now",
            "slowest_host": f"requests?slowest=20&host={host}&range=-15m..now",
            "show": f"requests/{request['id']}",
        }

    def act(self, user: int, begin: float, end: float) -> None:
        time.sleep(max(begin - time.time(), 0))
        names = list(self.questions)
        turn = user
        while (before := time.time()) < end:
            name = names[(turn := turn + 1) % len(names)]
            address = self.addresses[user % len(self.addresses)]
            if ask(address, self.questions[name]) is None:
                self.failures[name] += 1
            self.times[name].append(time.time() - before)
            time.sleep(1)

    def figures(self) -> Json:
        return {
            name: spread(times) | {"asked": len(times), "failed": self.failures[name]}
            for name, times in self.times.items()
        }


def row(sightings: Sightings, since: float) -> Json:
    recent = sightings.between(since, time.time())
    line: Json = {name: round(ages["max"], 1) for name, ages in recent.items()}
    line["hosts_lacking"] = len(sightings.latest.get("waiting_for", []))
    line["of_usual"] = round(sightings.latest.get("requests", 0) / sightings.usual, 2)
    for status in ask(sightings.address, "status") or []:
        lags = [host["lag_ns"] / 1e9 for host in status["hosts"] if host["lag_ns"] is not None]
        line["final_s"] = round((status["now_ns"] - (status["final_before_ns"] or 0)) / 1e9, 1)
        line["waits_for"] = status["seal_waits_for"]
        line["overloaded"] = status["overloaded"]
        line["hosts_over_3_s"] = sum(lag > 3 for lag in lags)
        line["most_mb"] = max(node["memory_bytes"] for node in status["nodes"]) >> 20
        nodes = sorted(status["nodes"], key=lambda node: (len(node["address"]), node["address"]))
        line["streams"] = " ".join(
            f"{node['owned']}{'!' * node['starved']}" if node["live"] else "down" for node in nodes
        )
    before = time.monotonic()
    for verdict in ask(sightings.address, "why") or []:
        line["why_ms"] = round(1000 * (time.monotonic() - before))
        line["why"] = verdict["verdict"][:300]
    sightings.look(f"{max(sightings.finals, default=0) / 1e9 or since:.1f}")
    return line


def phase(text: str) -> tuple[str, float]:
    name, _, begin = text.partition("=")
    return name, float(begin)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.churn", description=__doc__)
    parser.add_argument("http", help="stitchers' --http addresses; the first must stay up")
    parser.add_argument("seconds", type=float)
    parser.add_argument("requests", type=float, help="that the hosts serve in a second")
    parser.add_argument("--start", type=float, help="Unix seconds that times count from")
    parser.add_argument(
        "--phases", type=phase, nargs="+", default=[("all", 0)], metavar="NAME=FROM"
    )
    parser.add_argument("--users", type=int, default=20, help="they ask in phases named users*")
    options = parser.parse_args()
    addresses = options.http.split(",")
    begun = options.start or time.time()
    end = begun + options.seconds
    starts = [begun + begin for _, begin in options.phases]
    phases = list(zip([name for name, _ in options.phases], starts, [*starts[1:], end]))

    sightings = Sightings(addresses[0], options.requests * WINDOW_SECONDS, begun, begun)
    users = Users(addresses)
    sightings.look("-9s")
    with ThreadPoolExecutor(2 + options.users * len(phases)) as pool:
        jobs = [pool.submit(sightings.follow, end), pool.submit(sightings.sample, end)]
        jobs += [
            pool.submit(users.act, user, begin + user / options.users, until)
            for name, begin, until in phases
            for user in range(options.users)
            if name.startswith("users")
        ]
        since = time.time()
        while time.time() < end:
            time.sleep(ROW_SECONDS - (time.time() - begun) % ROW_SECONDS)
            now = time.time()
            print(json.dumps({"at_s": round(now - begun)} | row(sightings, since)), flush=True)
            since = now
    for job in jobs:
        job.result()

    for name, begin, until in phases:
        print(json.dumps({"phase": name} | sightings.between(begin, until)))
    sightings.look(f"{begun:.1f}")
    finals = [window for window in sightings.finals.values() if window["requests"]]
    excess = [sightings.most[window["end_ns"]] / window["requests"] for window in finals]
    summary = {
        "questions_s": users.figures(),
        "failed_polls": sightings.failures,
        "finals": len(finals),
        "finals_changed": len(sightings.changed),
        "most_over_final": round(max(excess, default=0), 3),
        "most_over_usual": round(max(sightings.most.values()) / sightings.usual, 3),
    }
    print(json.dumps(sightings.between(begun, end) | summary))


if __name__ == "__main__":
    main()
