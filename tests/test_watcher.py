"""The chart's watcher, with its own account, between a real API server and real collectors."""

import http.client
import json
import shutil
import ssl
import time
import uuid
from base64 import b64decode
from contextlib import ExitStack
from signal import SIGSTOP, SIGTERM

import pytest

from lab.rig.members import stitcher
from lab.rig.network import free_address, free_port
from lab.rig.processes import Daemon
from lab.rig.programs import ROOT, STITCH, output, run
from lab.rig.relay import Links
from lab.rig.waiting import wait_until

READER = "0123456789abcdef"


class Estate:
    """A stitcher, and collectors that each believe to have a kernel of their own."""

    def __init__(self, control, stack):
        self.control, self.stack, self.folder = control, stack, control.folder
        control.helm("install", "s", ROOT / "packaging/helm", "--set=image.repository=x")
        self.token = b64decode(control.get("secret", "s-retire-token")["data"]["token"]).decode()
        (self.folder / "retire").write_text(self.token)
        (self.folder / "reader").write_text(READER)
        self.certs = self.folder / "certs"
        output(STITCH, "certs", f"--output={self.certs}", "--http-hosts=127.0.0.1")
        flags = f"""--certs={self.certs}/stitcher --http-certs={self.certs}/stitcher
            --token-file={self.folder}/reader --retire-token-file={self.folder}/retire
            --wait-for-hosts=4s"""
        self.node = stitcher(self.folder / "data", free_address(), free_address(), *flags.split())
        self.start(self.node)
        wait_until(lambda: "the page is at" in self.node.log.read_text(), "the stitcher")

    def start(self, daemon):
        daemon.start()
        self.stack.callback(daemon.kill)
        return daemon

    def argument(self, kind, name):
        return self.control.get(kind, name)["spec"]["template"]["spec"]["containers"][0]["args"]

    def add_node(self, name, boot):
        self.control.create("Node", {"name": name}, status={"nodeInfo": {"bootID": boot}})

    def add_host(self, name, is_node=True, registers=True, image=None):
        boot = str(uuid.uuid4())
        (self.folder / boot).write_text(f"{boot}\n")
        if image:
            shutil.copytree(self.folder / f"{image.boot}.spool", self.folder / f"{boot}.spool")
        pool = [flag for flag in self.argument("daemonset", "s-collector") if "--pool" in flag]
        if is_node and registers:
            self.add_node(name, boot)
        fake = f'mount --bind {self.folder / boot} /proc/sys/kernel/random/boot_id && exec "$@"'
        collect = f"""{STITCH} collect --cluster={self.node.listen} --certs={self.certs}/collector
            --host={name} --spool={self.folder}/{boot}.spool --kernel-only"""
        command = ["unshare", "--mount", "sh", "-c", fake, "sh", *collect.split(), *pool * is_node]
        command += ["--", "sleep", "600"]
        daemon = Daemon(self.folder / f"{name}.{boot}", command, start_new_session=True)
        daemon.boot = boot
        return self.start(daemon)

    def start_watcher(self, api):
        flags = self.argument("deployment", "s-watcher")[:2]
        flags += f"""--api={api} --account={self.control.account("s-watcher")}
            --stitchers={self.node.http} --ca-file={self.certs}/reader/ca.pem
            --retire-token-file={self.folder}/retire --every=1s""".split()
        return self.start(Daemon(self.folder / "watcher", [STITCH, *flags]))

    def call(self, token, path, body=None):
        trust = ssl.create_default_context(cafile=self.certs / "reader/ca.pem")
        link = http.client.HTTPSConnection(self.node.http, timeout=60, context=trust)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        link.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        with link.getresponse() as reply:
            return reply.status, reply.read().decode()

    def hosts(self):
        return json.loads(self.call(READER, "/api/v1/status")[1])["hosts"]

    def ids(self, *states):
        return {host["id"]: host["host"] for host in self.hosts() if host["state"] in states}

    def overdue(self):
        text = self.call(self.token, "/api/v1/overdue?pool=default/s")[1]
        return sorted(json.loads(line)["host"] for line in text.splitlines())


@pytest.fixture
def estate(control):
    with ExitStack() as stack:
        yield Estate(control, stack)


def test_only_silent_hosts_whose_nodes_are_gone_are_retired(tracing_works, control, estate):
    silent = "gone later unreachable rebooted registered-again reused vacant rebuilt".split()
    hosts = {name: estate.add_host(name) for name in (*silent, "live")}
    hosts["no-node"] = estate.add_host("no-node", is_node=False)
    wait_until(lambda: len(estate.ids("open")) == len(hosts), "the hosts")
    first = {name: key for key, name in estate.ids("open").items()}
    links, door = Links(lambda _: "watcher"), free_port()
    links.relay("api", ("127.0.0.1", door), ("127.0.0.1", control.port))
    watcher = estate.start_watcher(f"127.0.0.1:{door}")

    def retired():
        return known - estate.ids("open").keys()

    # All of this happens while the watcher cannot reach the API server.
    links.uncallable.add("api")
    for name in *silent, "no-node":
        hosts[name].signal(SIGSTOP)  # A machine that is switched off does not hang up.
    control.kubectl("delete", "node", "gone", "live", "registered-again", "reused", "vacant")
    reboot = json.dumps({"status": {"nodeInfo": {"bootID": "another"}}})
    control.kubectl("patch", "node", "rebooted", "--subresource=status", f"--patch={reboot}")
    wait_until(lambda: estate.overdue() == sorted(silent), "the wait to end")
    estate.add_node("registered-again", hosts["registered-again"].boot)
    estate.add_node("vacant", "another")
    successor = estate.add_host("reused")
    estate.add_host("rebuilt", registers=False)
    wait_until(lambda: len(estate.ids("open")) == len(hosts) + 2, "the new hosts")
    known = set(estate.ids("open"))
    wait_until(lambda: "trying again" in watcher.log.read_text(), "the watcher to notice")
    assert known >= set(first.values()) and retired() == set()

    links.uncallable.clear()
    gone = {first[name] for name in ("gone", "reused", "vacant", "rebuilt")}
    wait_until(lambda: retired() >= gone, "the watcher to go on")

    # The new host falls silent too. A later look has seen that, once it retires another.
    successor.signal(SIGSTOP)
    wait_until(lambda: "reused" in estate.overdue(), "the new host's wait to end")
    control.kubectl("delete", "node", "later")
    wait_until(lambda: first["later"] in retired(), "the next look")
    time.sleep(1)
    assert retired() == gone | {first["later"]}
    assert watcher.log.read_text().count("retired") == len(gone) + 1


def test_nodes_from_one_disk_image_are_retired_one_by_one(tracing_works, control, estate):
    def names(state):
        return {host["host"] for host in estate.hosts() if host["state"] == state}

    estate.add_host("live")
    image = estate.add_host("image")
    wait_until(lambda: names("open") == {"live", "image"}, "the hosts")
    image.signal(SIGTERM)
    wait_until(lambda: names("open") == {"live"}, "its stream to close")
    clones = [estate.add_host(name, image=image) for name in ("a", "b", "unreachable")]
    wait_until(lambda: len(names("open")) == 4, "the clones")
    assert len(estate.ids("open")) == 2
    for machine in clones:
        machine.signal(SIGSTOP)
    wait_until(lambda: len(estate.overdue()) == 3, "the wait to end")
    control.kubectl("delete", "node", "a", "b")
    estate.start_watcher(f"127.0.0.1:{control.port}")
    wait_until(lambda: names("open") == {"live", "unreachable"}, "the watcher")


def test_the_watcher_may_retire_and_nothing_else(control, estate):
    for path in "/api/v1/status", "/api/v1/requests", "/api/v1/why", "/metrics":
        assert estate.call(estate.token, path)[0] == 401
    assert estate.call(READER, "/api/v1/overdue?pool=a")[0] == 403
    assert estate.call(estate.token, "/api/v1/overdue?pool=a") == (200, "")
    assert estate.call(estate.token, "/api/v1/overdue")[0] == 400
    assert estate.call(estate.token, "/api/v1/retire", {"hosts": ["none"]})[0] == 409

    def rights(user):
        ask = "auth", "can-i", "--list", f"--as=system:serviceaccount:default:{user}"
        return {" ".join(line.split()) for line in control.kubectl(*ask).splitlines()}

    assert rights("s-watcher") - rights("nobody") == {"nodes [] [] [get]"}
    (volume,) = control.get("deployment", "s-watcher")["spec"]["template"]["spec"]["volumes"]
    assert [source["secret"] for source in volume["projected"]["sources"]] == [
        {"name": "s-retire-token"},
        {"name": "s-stitcher", "items": [{"key": "ca.pem", "path": "ca.pem"}]},
    ]

    # An upgrade keeps the token, and one that is replaced counts at once.
    control.helm("upgrade", "s", ROOT / "packaging/helm", "--reuse-values")
    kept = control.get("secret", "s-retire-token")["data"]["token"]
    assert b64decode(kept).decode() == estate.token
    (estate.folder / "retire").write_text(READER[::-1])
    assert estate.call(estate.token, "/api/v1/overdue?pool=a")[0] == 403
    assert estate.call(READER[::-1], "/api/v1/overdue?pool=a")[0] == 200
    (estate.folder / "retire").write_text(READER)
    assert estate.call(READER, "/api/v1/overdue?pool=a")[0] == 403
    estate.node.kill()
    assert "a token of its own" in run(*estate.node.command).stderr
