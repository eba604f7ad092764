"""A busy cluster as its users see it, while a lock slows the traced fleet's requests."""

import statistics
import sys
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from lab.suite.machine import CGROUPS, UNIFIED
from tests.live.support.cluster import Cluster
from tests.live.support.script import DIR, kill, log, need, verdict

NEVER = float("inf")
PERIOD_US = 20_000
LOCK_FROM = 30  # Seconds into the fleet's run, like the next.
READY_AT = 60
SHORT_HISTORY = "--keep-events=5s", "--keep-graphs=30s"


def quantile(values, part):
    return sorted(values)[int(part * len(values))] if values else NEVER


def repeat(work, period):
    def again():
        while True:
            work()
            time.sleep(period)

    threading.Thread(target=again, daemon=True).start()


class Drill:
    """Returns 60 s into the fleet's run, with quotas that it fills to `busy` unless that is None.

    The last stitcher in `order` is the last to coordinate, and `asked` is never harmed.
    """

    def __init__(
        self, seconds, *load, stitchers=6, hosts=48, busy=0.7, flags=SHORT_HISTORY, **size
    ):
        size = {"memory": "2G", "disk": "3G"} | size
        self.cluster = Cluster(stitchers, flags=flags, **size)
        nodes = sorted(self.cluster.json(0, "status")["nodes"], key=lambda node: node["id"])
        self.order = [int(node["address"][-2:]) for node in nodes]
        self.asked, self.cores, self.groups, self.checks = self.order[1], None, set(), []
        rig_failed = sys.excepthook
        sys.excepthook = lambda *error: (self.leave_cgroups(), rig_failed(*error))
        whole = READY_AT + seconds + 10
        lock = f"--incident-from={LOCK_FROM / whole}", "--incident-to=1"
        load = load or ("--shape=real", "--rate=80000")
        self.fleet = self.cluster.fleet("f", hosts, whole, *lock, *load)
        ready = time.time() + READY_AT
        time.sleep(LOCK_FROM + 2)
        windows = self.cluster.lines(self.asked, "windows?range=-10s..-5s")
        self.requests, self.events = (
            statistics.median(window[key] for window in windows) for key in ("requests", "events")
        )
        self.status, self.newest, self.looks, self.verdicts = {}, time.time() - 2, [], []
        repeat(self.read_windows, 0.23)
        repeat(self.read_status, 0.9)
        repeat(self.look, 0.05)
        repeat(self.ask_why, 5)
        # A quota itself changes the cost, so it takes two goes.
        for _ in range(2 if busy else 0):
            self.limit_all(self.use(8) / stitchers / busy)
        self.began = time.time()
        self.calm = self.use(ready - time.time())
        need(
            not busy or abs(self.calm / stitchers / self.cores - busy) < 0.1, "an unsteady machine"
        )
        need(self.age() < 3, "answers are old before any fault")
        self.began = time.time()

    def limit(self, i, cores):
        group = (CGROUPS if UNIFIED else CGROUPS / "cpu") / f"{Path(DIR).name}-{i}"
        group.mkdir(exist_ok=True)
        self.groups.add(group)
        quota = max(1000, int(cores * PERIOD_US))
        if UNIFIED:
            (group / "cpu.max").write_text(f"{quota} {PERIOD_US}")
        else:
            (group / "cpu.cfs_period_us").write_text(str(PERIOD_US))
            (group / "cpu.cfs_quota_us").write_text(str(quota))
        (group / "cgroup.procs").write_text(str(self.cluster.node[i].pid))

    def limit_all(self, cores):
        self.cores = cores
        for i in self.cluster.node:
            self.limit(i, cores)

    def leave_cgroups(self):
        for node in self.cluster.node.values():
            kill(node)
        for group in self.groups:
            with suppress(OSError):
                group.rmdir()

    def kill(self, i):
        kill(self.cluster.node[i])

    def restart(self, i):
        self.cluster.start(i)
        self.limit(i, self.cores)

    def read_windows(self):
        since = max(self.newest, time.time() - 150) - 0.5
        for window in self.cluster.lines(self.asked, f"windows?range={since:.1f}..now") or []:
            if window["requests"] >= 0.6 * self.requests:
                self.newest = max(self.newest, window["end_ns"] / 1e9)

    def read_status(self):
        self.status = self.cluster.json(self.asked, "status") or self.status

    def mark(self, name):
        return (self.status.get(f"{name}_before_ns") or 0) / 1e9

    def look(self):
        self.looks.append((time.time(), self.newest, self.mark("final")))

    def ask_why(self):
        began = time.time()
        answer = self.cluster.json(self.asked, "why?entry=gateway") or {"causes": []}
        named = [cause["kind"] for cause in answer["causes"][:1]] == ["lock"]
        self.verdicts.append((began, named, time.time() - began, answer.get("verdict")))

    def use(self, seconds):
        """Waits so long, and returns the cores that the stitchers took."""
        alive = [node.pid for node in self.cluster.node.values() if node.poll() is None]
        began, before = time.time(), sum(time.clock_gettime(~pid << 3 | 2) for pid in alive)
        time.sleep(seconds)
        cores = (sum(time.clock_gettime(~pid << 3 | 2) for pid in alive) - before) / seconds
        share = (
            f"{cores / len(alive) / self.cores:.0%} busy" if self.cores else f"{cores:.2f} cores"
        )
        lags = (f"{name} {time.time() - self.mark(name):.0f} s" for name in ("stored", "final"))
        log(f"answers {self.age(began):.1f} s old,", *lags, share)
        return cores

    def follow(self, seconds):
        """The same, with a line in the log every 5 s."""
        return statistics.mean(self.use(5) for _ in range(seconds // 5))

    def since(self, when=None):
        return [look for look in self.looks[:] if look[0] >= (when or self.began)]

    def age(self, since=None):
        """Of answers, at p99."""
        return quantile([at - newest for at, newest, _ in self.since(since)], 0.99)

    def check(self, holds, words):
        self.checks.append((holds, words))

    @contextmanager
    def final_again(self, after):
        """Results must be final again within 60 s of the block's start, and stay so."""
        began = time.time()
        yield
        looks = self.since(began)
        late = [at for at, _, final in looks if at - final >= 5]
        took = NEVER if looks[-1][0] in late else max(late, default=began) - began
        self.check(took <= 60, f"final again {took:.0f} s after {after}")

    def conclude(self, oldest=3):
        """Ends in a verdict on all checks, on the age of answers, and on those of `why`."""
        self.check(self.age() < oldest, f"answers {self.age():.1f} s old at p99")
        verdicts = [one for one in self.verdicts if one[0] >= self.began]
        wrong = [words for _, named, _, words in verdicts if not named]
        self.check(not wrong, f"the lock was missed in {len(wrong)} of {len(verdicts)} answers")
        log(*wrong[:3])
        self.leave_cgroups()
        told = (words if holds else f"BROKEN: {words}" for holds, words in self.checks)
        verdict(all(holds for holds, _ in self.checks), "; ".join(told))
