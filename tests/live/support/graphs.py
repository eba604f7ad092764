"""Records real servers, and lists the requests that stitch makes of them."""

import glob
import http.client
import json
import os
import pwd
import statistics
import subprocess
import time

from lab.rig.hosts import record_command
from tests.live.support.script import (
    DIR,
    LIVE,
    ROOT,
    STITCH,
    err,
    listening,
    need,
    spawn,
    stop,
    until,
    write,
)


def median(values):
    return statistics.median_high(list(values) or [float("nan")])


def ms(request):
    return request["latency_ns"] / 1e6


def get(port, path="/", method="GET", link=None, **options):
    """One HTTP/1.1 request. Returns its status, its milliseconds and the reply's body."""
    own = link is None
    link = link or http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    began = time.monotonic()
    link.request(method, path, **options)
    reply = link.getresponse()
    body = reply.read()
    took = 1000 * (time.monotonic() - began)
    if own:
        link.close()
    return reply.status, took, body


def draw(request):
    hops = [(hop["tier"], hop["parent"], hop["evidence"]) for hop in request["hops"][:10]]
    blame = [f"{row['tier']}/{row['kind']} {row['ns'] / 1e6:.1f}" for row in request["blame"][:3]]
    whole = ",".join(request["doubts"]) or "undoubted"
    return f"{ms(request):9.2f} ms {whole} {request.get('endpoint')} {hops} {blame}"


class Rig:
    def __init__(self, collector=STITCH):
        self.collector, self.hosts = collector, []
        os.makedirs("recordings", exist_ok=True)

    def plain(self, name, command, port):
        """Starts a server that is not traced."""
        process = spawn(command, name)
        until(lambda: listening(port), 30, name)
        return process

    def host(self, tier, command, port=None, flags=("--name-routes",)):
        """Traces `command`, or a running process if that is a number, as the host TIER-1."""
        record = record_command(f"recordings/{tier}.stitch", f"{tier}-1", program=self.collector)
        scope = [f"--pid={command}"] if isinstance(command, int) else ["--", *command]
        process = spawn([*record, f"--tier={tier}", *flags, *scope], tier)
        self.hosts.append(process)
        until(lambda: "tracing as" in err(process) and (not port or listening(port)), 30, tier)
        time.sleep(0.4)

    def nginx(self, name, servers):
        kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
        folders = "".join(f"{kind}_temp_path tmp;" for kind in kinds)
        settings = f"daemon off; user root; pid {name}.pid; error_log stderr; events {{}}"
        write(f"{name}.conf", f"{settings} http {{ access_log off; {folders} {servers} }}")
        return ["nginx", "-p", DIR, "-e", "stderr", "-c", f"{name}.conf"]

    def postgres(self):
        programs = max(glob.glob("/usr/lib/postgresql/*/bin"))
        user = pwd.getpwnam("nobody")
        drop = ["setpriv", f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"]
        create = [*drop, f"{programs}/initdb", *"-D pg -A trust -U postgres -N".split()]
        subprocess.run(create, check=True, capture_output=True)
        return [*drop, f"{programs}/postgres", "-D", "pg", "-k", DIR, "-c", "fsync=off"]

    @staticmethod
    def go(name, source):
        settings = {
            "GO111MODULE": "off",
            "GOPATH": "/usr/share/gocode",
            "GOFLAGS": "",
            "GOCACHE": str(ROOT / "build/test-tools/known-go-cache"),
        }
        command = ["go", "build", "-o", name, write(f"{name}.go", source)]
        subprocess.run(command, check=True, env=os.environ | settings)
        return f"./{name}"

    def ask(self, *words):
        output = subprocess.check_output([STITCH, *words, "--input=recordings", "--json"])
        return list(map(json.loads, output.splitlines()))

    def requests(self):
        """Ends the tracing, and returns every request in the order of their starts."""
        time.sleep(1.2 * LIVE)
        stop(self.hosts)
        found = self.ask("requests")
        need(all(request["final"] for request in found), "some requests are not final")
        return sorted(found, key=lambda request: request["start_ns"])
