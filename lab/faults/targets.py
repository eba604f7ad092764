"""Measures how a cluster fares through one kind of trouble. Prints a JSON line per case."""

import argparse
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from lab.bench.watch import spread
from lab.faults.observe import ask, is_whole, status
from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet, differences
from lab.rig.members import Member
from lab.rig.programs import STITCH, STITCH_LAB
from lab.rig.waiting import wait_until

Row = dict[str, Any]


def newest_answer(node: Member, late_hosts: int = 0) -> float:
    """The end of the newest window that has requests and waits for no punctual host."""
    windows = ask(node, "windows?range=-4s..now") or []
    whole = [w for w in windows if w["requests"] and len(w["waiting_for"]) <= late_hosts]
    return float(max((window["end_ns"] / 1e9 for window in whole), default=0))


def peak_megabytes(cluster: Cluster) -> list[int]:
    return [node.peak_resident_bytes() >> 20 for node in cluster.nodes]


def time_failover(victim: Member, survivor: Member, stop: int) -> Row:
    """A host's progress moves only on acknowledged batches, so the first time is an upper bound."""
    victim.signal(stop)
    stopped = time.time()
    load_lags = []  # Of the most punctual host. If it is late too, the load may be what stalled.

    def every_host_went_on() -> bool:
        seen = status(survivor)
        progress = [host["progress_ns"] / 1e9 for host in seen["hosts"]] if seen else [0]
        load_lags.append(time.time() - max(progress) if seen else 0)
        return bool(min(progress) > stopped)

    def answers_are_fresh() -> bool:
        return newest_answer(survivor) > max(stopped + 0.5, time.time() - 2)

    wait_until(every_host_went_on, "acknowledgements")
    resumed = time.time() - stopped
    wait_until(answers_are_fresh, "fresh answers")
    times = {
        "acknowledged_s": resumed,
        "fresh_s": time.time() - stopped,
        "load_lag_s": max(load_lags),
    }
    return {name: round(seconds, 2) for name, seconds in times.items()}


def failover(folder: Path, hosts: int) -> Row:
    """Kills each stitcher in turn. Then freezes each, which is silent, as a power cut is."""
    row: Row = {"killed": [], "frozen": []}
    with Cluster(folder / "cluster", 4) as cluster:
        load = Fleet(hosts=hosts, seconds=3600, seed=1, threads=4).stream(cluster)
        try:
            for how, stop in ("killed", signal.SIGKILL), ("frozen", signal.SIGSTOP):
                for index, victim in enumerate(cluster.nodes):
                    time.sleep(12)  # So that a checkpoint is as old as it gets.
                    wait_until(lambda: is_whole(cluster), "two copies")
                    row[how].append(time_failover(victim, cluster.nodes[index - 1], stop))
                    victim.kill()
                    victim.start()
        finally:
            load.kill()
    return row


def hold_back(folder: Path, hosts: int, lag: int, seconds: int) -> Row:
    """The late host's last `lag` seconds arrive at once when the load ends."""
    with Cluster(folder / f"cluster-{lag}", flags=["--silence-limit=1h"]) as cluster:
        fleet = Fleet(hosts=hosts, seconds=seconds, seed=1)
        load = fleet.stream(cluster, f"--hold-back={lag}")
        end = fleet.start + seconds
        ages = []
        stale = set()
        early = 0
        time.sleep(6)
        while time.time() < end - 1:
            newest = newest_answer(cluster.nodes[0], late_hosts=int(lag > 0))
            ages.append(min(time.time() - newest, 99))
            if ages[-1] > 3:
                stale.add(int(time.time() - fleet.start))
            final_before = (status(cluster.nodes[1]) or {}).get("final_before_ns") or 0
            early += final_before / 1e9 > max(fleet.start, time.time() - lag)
            time.sleep(0.3)
        while_behind = peak_megabytes(cluster)
        events = json.loads(load.communicate()[0])["events"]
        audit = cluster.settle(600)
        return {
            "peak_mb": while_behind,
            "peak_mb_with_catch_up": peak_megabytes(cluster),
            "newest_answer_age_s": spread(ages),
            "stale_at_s": sorted(stale),
            "final_too_early": early,
            "backlog_sealed_at_times_real_time": round(lag / (time.time() - end), 1),
            "balanced": audit["balanced"] and audit["acknowledged"] == events,
        }


def late_host(folder: Path, hosts: int, lag: int) -> Row:
    """Beside a cluster with the same load and no lag."""
    with ThreadPoolExecutor() as pool:
        on_time, late = pool.map(lambda by: hold_back(folder, hosts, by, lag + 30), (0, lag))
    return {"on_time": on_time, "late": late}


def late_host_full_disk(folder: Path, hosts: int, seconds: int = 40, disk_mb: int = 64) -> Row:
    recordings = folder / "recordings"
    Fleet(hosts=hosts, seconds=seconds, seed=1, start=1767225600).record(recordings)
    late, *others = map(str, sorted(recordings.glob("*.stitch")))
    with Cluster(folder / "cluster", flags=[f"--disk={disk_mb}M", "--silence-limit=1h"]) as cluster:

        def nodes() -> Any:
            return cluster.json("status")["nodes"]

        replay = [STITCH, "replay", f"--cluster={cluster.address}"]
        with subprocess.Popen([*replay, "--speed=0.0001", late]) as silent:
            wait_until(lambda: cluster.json("status")["hosts"], "the late host to enroll")
            silent.kill()
        rest = subprocess.Popen([*replay, "--speed=max", *others], stdout=subprocess.DEVNULL)
        try:
            wait_until(lambda: any(node["disk_full"] for node in nodes()), "a full disk")
            time.sleep(2)
            row = {
                "refusing": rest.poll() is None,
                "full_mb": [n["disk_bytes"] >> 20 for n in nodes()],
            }
            row["answers_while_full"] = bool(cluster.json("audit")["acknowledged"])
            begun = time.time()
            cluster.run("replay", "--speed=max", late)
            row["all_sent"] = rest.wait(300) == 0
            row["balanced"] = cluster.settle()["balanced"]
            wait_until(lambda: not any(node["disk_full"] for node in nodes()), "free space")
        finally:
            rest.kill()
        return row | {"caught_up_after_s": round(time.time() - begun, 1)}


def overload(folder: Path, hosts: int) -> Row:
    """The stitchers share one core. Halfway they restart, so all collectors reconnect at once."""
    memory_mb, seconds = 512, 60
    # With a large disk, the log would swallow the whole burst and nobody would be slowed.
    limits = [f"--memory={memory_mb}M", "--disk=400M"]
    recordings = folder / "recordings"
    fleet = Fleet(hosts=hosts, seconds=seconds, seed=1, start=1767225600, shape="lean", threads=4)
    events = fleet.record(recordings)["events"]

    def confine(cluster: Cluster) -> None:
        core = str(max(os.sched_getaffinity(0)))
        for node in cluster.nodes:
            subprocess.run(
                ["taskset", "-apc", core, str(node.pid)], capture_output=True, check=True
            )
            node.command = ["taskset", "-c", core, *node.command]

    with Cluster(folder / "capacity", flags=limits) as cluster:
        confine(cluster)
        begun = time.time()
        cluster.run("replay", "--speed=max", str(recordings))
        cluster.settle(600)
        speed = 3 * seconds / (time.time() - begun)
        wrong = differences(cluster, recordings, kept=f"{fleet.start + seconds - 10}..")
    with Cluster(folder / "cluster", flags=limits) as cluster:
        confine(cluster)
        flags = [
            f"--speed={speed}",
            f"--spool={folder}/spools",
            "--spool-size=4M",
            str(recordings),
        ]
        command = [STITCH_LAB, "flood", f"--cluster={cluster.address}", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as flood:
            time.sleep(seconds / speed / 2)
            peaks = peak_megabytes(cluster)
            for node in cluster.nodes:
                node.kill()
            for node in cluster.nodes:
                node.start()
            at_end, drained = map(json.loads, flood.communicate()[0].splitlines())
        audit = cluster.settle(600)
        return {
            "capacity_m_events_per_s": round(events / seconds * speed / 3e6, 1),
            "differences_at_capacity": wrong,
            "when_the_load_ends": at_end,
            "adds_up": all(
                events == counts["acknowledged"] + counts["waiting"] + counts["lost"]
                for counts in (at_end, drained)
            ),
            "cluster_agrees": audit["balanced"]
            and (audit["acknowledged"], audit["lost"]["spool_full"])
            == (drained["acknowledged"], drained["lost"]),
            "alive": all(node.alive() for node in cluster.nodes),
            "peak_mb": max(peaks + peak_megabytes(cluster)),
            "limit_mb": memory_mb,
        }


def collector_trouble(folder: Path, _: int) -> Row:
    """Times round trips to a traced echo server. A wrong or missing answer raises an error."""
    ours, theirs = socket.socketpair()

    def round_trips() -> Row:
        times = []
        end = time.monotonic() + 5
        while (before := time.monotonic()) < end:
            ours.sendall(b"x")
            if ours.recv(1) != b"x":
                raise RuntimeError("the application failed")
            times.append(1000 * (time.monotonic() - before))
        return {"count": len(times), "ms": spread(times)}

    with Cluster(folder / "cluster", 1) as cluster, ours, theirs:
        echo = subprocess.Popen(["cat"], stdin=theirs.fileno(), stdout=theirs.fileno())
        row = {"untraced": round_trips()}
        flags = [f"--cluster={cluster.address}", f"--spool={folder}/spool", f"--pid={echo.pid}"]
        with subprocess.Popen([STITCH, "collect", *flags]) as collector:
            wait_until(lambda: cluster.json("status")["hosts"], "the collector")
            row["traced"] = round_trips()
            collector.send_signal(signal.SIGSTOP)
            row["frozen"] = round_trips()
            collector.kill()
            row["killed"] = round_trips()
    return row | {"exit_code": echo.wait()}


CASES: dict[str, Callable[[Path, int], Row]] = {
    "failover": failover,
    "late-30s": partial(late_host, lag=30),
    "late-10m": partial(late_host, lag=600),
    "late-full-disk": late_host_full_disk,
    "overload": overload,
    "collector": collector_trouble,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python3 -m lab.faults.targets", description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--hosts", type=int, default=18, help="of 300,000 events/s each")
    options = parser.parse_args()
    for case in options.cases:
        with tempfile.TemporaryDirectory(prefix=f"stitch-{case}-") as scratch:
            row = CASES[case](Path(scratch), options.hosts)
        print(json.dumps({"case": case} | row), flush=True)
