"""For scripts with collectors whose scopes overlap."""

from pathlib import Path

from tests.live.support.script import STITCH, err, spawn, until


def collect(cluster, host, scope):
    place = f"--cluster={cluster.addrs}", f"--host={host}", f"--spool=spool-{host}"
    collector = spawn([STITCH, "collect", *place, "--ring-size=4M", scope], host)
    until(lambda: "tracing as" in err(collector), 40, host)
    return collector


def cgroup_root():
    mounts = map(str.split, Path("/proc/mounts").read_text().splitlines())
    return next(m[1] for m in mounts if m[2] == "cgroup2" or "pids" in m[3].split(","))
