"""The package's units, as the manual starts them."""

import json
import subprocess

from lab.rig.programs import STITCH_LAB
from lab.rig.waiting import wait_until


def test_the_units_trace_a_server_into_a_stitcher(guest):
    (guest.folder / "index.html").write_text("hello")
    guest.start("busybox httpd -f -p 127.0.0.1:8000", port=8000)
    guest.run("systemctl start stitch-serve stitch-collect")

    def listed():
        guest.run("busybox wget -qO- http://127.0.0.1:8000/; sleep 1")
        lines = guest.run("stitch requests --json", check=False).splitlines()
        return [json.loads(line) for line in lines if line.startswith("{")]

    # The guest runs our commands in shell.service, which names their tier.
    wait_until(lambda: any("shell" in one["tiers"] for one in listed()), "a request", 300)

    # A shutdown stops both. The collector must go first, and close its stream.
    guest.run(
        """printf '[Unit]\\nDefaultDependencies=no\\n' > /units/shutdown.target
        systemctl daemon-reload
        systemctl start shutdown.target
        systemctl start stitch-serve"""
    )

    def states():
        text = guest.run("stitch status --json", check=False)
        return [host["state"] for host in json.loads(text)["hosts"]] if text[:1] == "{" else None

    wait_until(lambda: states() in ([], ["closed"]), "the stream to be closed", 300)

    # A stitcher that ends with 0, as a drained one does, stays stopped.
    def state():
        return guest.run("systemctl is-active stitch-serve", check=False).strip()

    guest.run("systemctl kill stitch-serve")
    wait_until(lambda: state() == "inactive", "the stitcher to stay stopped", 60)


def test_the_collector_has_started_once_it_traces_and_outlasts_the_applications(guest):
    (guest.folder / "index.html").write_text("hello")
    # Nothing orders it against the collector. Once it is told to stop, it serves five more.
    (guest.folder / "web.service").write_text(
        f"""[Service]
        ExecStart=busybox httpd -f -p 127.0.0.1:8000 -h {guest.folder}
        ExecStop=sh -c 'for n in 1 2 3 4 5; do sleep 1; busybox wget -qO- 127.0.0.1:8000; done'
        """
    )
    guest.run(
        """cp web.service /units/
        printf '[Unit]\\nDefaultDependencies=no\\n' > /units/shutdown.target
        systemctl daemon-reload
        systemctl start stitch-serve web
        until stitch status; do sleep 1; done
        systemctl start stitch-collect
        busybox wget -qO- http://127.0.0.1:8000/
        stitch ready --spool /var/lib/stitch-collect
        systemctl start shutdown.target
        while [ -n "$(systemctl list-jobs --no-legend)" ]; do sleep 1; done
        systemctl start stitch-serve"""
    )

    def served():
        lines = guest.run("stitch requests --json --origin all", check=False).splitlines()
        return [line for line in lines if line.startswith("{") and ":8000" in line]

    wait_until(lambda: len(served()) == 6, "all six requests", 120)


def test_a_stitcher_that_may_not_count_its_faults_is_held_to_its_memory_by_its_cgroup(guest):
    load = "crowd --hosts=1 --threads=10000 --request=2s --length=3s"
    subprocess.run([STITCH_LAB, *load.split(), f"--output={guest.folder}/load"], check=True)
    # The guest's own files are in its memory, and the overflow needs a disk.
    guest.run(
        """sysctl kernel.perf_event_paranoid=3
        mkdir data /var/lib/stitch && mount --bind data /var/lib/stitch
        sed -i 's/^# memory = "2G"/memory = "64M"/' /etc/stitch/stitch.toml
        systemctl start stitch-serve
        until stitch status; do sleep 1; done"""
    )
    group = "/sys/fs/cgroup/system.slice/stitch-serve.service/stitcher"
    pid = guest.run("systemctl show --property MainPID --value stitch-serve").strip()
    assert pid in guest.run(f"cat {group}/cgroup.procs").split()
    guest.start("stitch replay --cluster 127.0.0.1:7400 --speed max load")

    def event(name):
        return int(guest.run(f"sleep 1; grep '^{name} ' {group}/memory.events").split()[1])

    wait_until(lambda: event("high") > 0, "the limit to be reached", 600)
    assert "overflow" in guest.run(f"grep -m1 overflow /proc/{pid}/maps")
    assert 48 << 20 <= int(guest.run(f"cat {group}/memory.peak")) <= 64 << 20
    assert event("oom_kill") == 0

    # A restart finds the cgroup as a first start does.
    guest.run(f"kill -9 {pid}; while [ -e /proc/{pid} ]; do sleep 1; done")
    limit = f"sleep 1; cat {group}/memory.high"
    wait_until(lambda: guest.run(limit, check=False).strip().isdigit(), "the limit", 120)
