"""Each runtime crossed with each way in which work and its request can part.

The seed draws the plans, of which a request follows the one at its id. A step is one of these:
call; sleep; cancel (a call that is given up after a while); retry (the same, and then another);
head and reply (the two parts of the reply); or one with steps of its own: start (a new thread or
task does them), queue (a standing worker does) and wait (the request waits a while for them).
"""

import itertools
import random
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Callable, Iterator

from lab.grade.truth import Json, append_lines, read_lines
from lab.suite import middle
from lab.suite.run import Run
from lab.suite.scenario import Purpose, Shape, scenario
from lab.suite.services.python_backends import split_address

PLANS, SECONDS = 16, 5
SETTINGS = {"sleep_ms": 8, "patience_ms": 6, "takers": 6}
SLOWEST_CALL_MS = 9

Plan = list[Json]


def _steps(words: str) -> Plan:
    return [{"do": word} for word in words.split()]


def _calls(dice: random.Random, least: int, most: int) -> Plan:
    return _steps("call " * dice.randint(least, most))


def _beside(word: str, dice: random.Random, first: str = "") -> Plan:
    """The request makes its own calls before and after it gives others away."""
    task = {"do": word, "steps": _steps(first) + _calls(dice, 1, 3)}
    return [*_calls(dice, 0, 1), task, *_calls(dice, 0, 1), *_steps("reply")]


def _plain(dice: random.Random) -> Plan:
    return _calls(dice, 1, 2) + _steps("reply")


MANNERS: dict[str, Callable[[random.Random], Plan]] = {
    "goes_on": lambda dice: _plain(dice) + _calls(dice, 1, 2),
    "leaves_a_task": partial(_beside, "start"),
    "leaves_a_timer": partial(_beside, "start", first="sleep"),
    "queues_a_job": partial(_beside, "queue"),
    "times_out": partial(_beside, "wait"),
    "cancels": lambda dice: _calls(dice, 0, 1) + _steps("cancel reply"),
    "retries": lambda dice: _calls(dice, 0, 1) + _steps("retry reply"),
    "loses_clients": lambda dice: _calls(dice, 2, 3) + _steps("reply"),
    "pauses": lambda dice: _steps("head sleep") + _plain(dice),
}
GEVENT = sys.executable, "-m", "gevent.monkey", "--module"
RUNTIMES: dict[str, Callable[..., str]] = {
    "threads": partial(middle.planned, module="threads_by_plan"),
    "gevent": partial(middle.planned, module="threads_by_plan", runner=GEVENT),
    "asyncio": partial(middle.planned, module="asyncio_by_plan"),
    "node": middle.node,
    "go": middle.go,
    "java": partial(middle.java, main="PlanService"),
    "virtual_threads": partial(middle.java, main="PlanService", virtual=True),
}


def _client(address: str, ids: Iterator[int], think: float, leaves: bool, seed: int) -> list[Json]:
    """Keeps one connection, or if it `leaves`, closes it in the middle of some requests."""
    dice, lines, end = random.Random(seed), [], time.monotonic() + SECONDS
    while time.monotonic() < end:
        with socket.create_connection(split_address(address)) as link:
            while time.monotonic() < end:
                time.sleep(think * dice.random())
                link.settimeout(dice.uniform(0.002, 0.01) if leaves and dice.random() < 0.3 else 20)
                line: Json = {
                    "type": "unanswered",
                    "request": next(ids),
                    "start_ns": time.time_ns(),
                }
                lines.append(line)
                link.sendall(b"GET /pay/%d/1/1 HTTP/1.1\r\nHost: lab\r\n\r\n" % line["request"])
                try:
                    while (part := link.recv(4096)) and not part.endswith(b"ok\n"):
                        pass
                    line.update(type="client", ok=bool(part))
                except TimeoutError:
                    break
                finally:
                    line["latency_ns"] = time.time_ns() - line["start_ns"]
    return lines


def _excuse_late_calls(run: Run) -> None:
    """A graph may lack a call that came after its reply, or whose client left."""
    lines = [line for path in run.folder.glob("*.truth.jsonl") for line in read_lines(path)]
    ends = {hop["request"]: hop["end_mono_ns"] for hop in lines if hop.get("hop") == 1}
    ends |= {line["request"]: 0 for line in lines if line["type"] == "unanswered"}
    path = run.folder / "store.truth.jsonl"
    hops = [line for line in read_lines(path) if line["type"] == "hop"]
    path.unlink()
    append_lines(
        path,
        (hop | {"optional": hop["start_mono_ns"] > ends.get(hop["request"], 0)} for hop in hops),
    )


def _register(runtime: str, manner: str) -> None:
    def script(run: Run) -> None:
        dice, plan = run.random, MANNERS[manner](run.random)
        plain, share = _plain(dice), dice.choice([PLANS, PLANS // 2, PLANS // 8])
        plans = dice.sample([plan] * share + [plain] * (PLANS - share), PLANS)
        clients, think = dice.choice([2, 4, 8]), dice.choice([0.003, 0.02, 0.06])
        run.note({"type": "plans", "plans": plans, "clients": clients, "think": think})
        run.callback(_excuse_late_calls, run)
        store = middle.node(run, host="store", slowest_ms=SLOWEST_CALL_MS)
        settings = dict(SETTINGS, plans=plans, shares=dice.random() < 0.5)
        address = RUNTIMES[runtime](run, [middle.http(store)], **settings)
        client = partial(_client, address, itertools.count(1), think, manner == "loses_clients")
        with ThreadPoolExecutor(clients) as threads:
            for lines in threads.map(client, dice.sample(range(1 << 30), clients)):
                append_lines(run.folder / "load.truth.jsonl", lines)
        time.sleep(0.5)  # For the work that is left over.

    script.__name__ = f"plan_{runtime}_{manner}"
    scenario(Purpose.PATTERN, Shape.PLANS)(script)


for _pair in itertools.product(RUNTIMES, MANNERS):
    _register(*_pair)
