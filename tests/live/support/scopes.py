"""For scripts with collectors whose scopes overlap."""

from pathlib import Path

from lab.rig.hosts import collect_command
from tests.live.support.script import err, spawn, until


def collect(cluster, host, scope):
    command = collect_command(cluster.addrs, f"spool-{host}", host, "--ring-size=4M", scope)
    collector = spawn(command, host)
    until(lambda: "tracing as" in err(collector), 40, host)
    return collector


def cgroup_root():
    mounts = map(str.split, Path("/proc/mounts").read_text().splitlines())
    return next(m[1] for m in mounts if m[2] == "cgroup2" or "pids" in m[3].split(","))
