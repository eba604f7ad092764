"""The package's units, as the manual starts them."""

import json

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
