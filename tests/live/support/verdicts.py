"""Traces servers through a calm time and an incident, and judges a bare `stitch why`."""

import json
import os
import resource
import subprocess
import sys
import threading
import time
from pathlib import Path

from lab.rig.cluster import Cluster
from lab.rig.hosts import collect_command, record_command
from tests.live.support.load import Load, Sample
from tests.live.support.script import (
    DIR,
    LIVE,
    STITCH,
    err,
    keep,
    kept,
    listening,
    need,
    spawn,
    stop,
    until,
    verdict,
    write,
)
from tests.live.support.servers import serve

NGINX = """daemon off; user root; pid %s.pid; error_log /dev/null;
events { worker_connections 8000; }
http {
  access_log off; client_body_temp_path b; proxy_temp_path p; fastcgi_temp_path f;
  uwsgi_temp_path u; scgi_temp_path s;
  keepalive_requests 100000; proxy_http_version 1.1; proxy_set_header Connection "";
  %s
}"""


def holder(cause):
    return cause.get("holder") or {}


def says(cause, *words):
    """Whether one of the words is in the cause's sentence, its row or its `via` rows."""
    rows = [cause, *cause.get("via", [])]
    values = [value for row in rows for value in [*row.values(), *holder(row).values()]]
    return any(word in value for word in words for value in values if isinstance(value, str))


class Case:
    def __init__(self, live):
        self.hosts, self.load, self.cluster = [], Load(), None
        self.calm_from = self.change = self.end = None
        os.makedirs("recordings", exist_ok=True)
        if live:
            self.cluster = Cluster(Path("cluster"), 3, ["--memory=512M", "--disk=1G"]).address

    def trace(self, host, command, port=None, **variables):
        """Traces `command` as `host`, whose tier is its name up to the dash."""
        sink = record_command(f"recordings/{host}.stitch", host)
        if self.cluster:
            sink = collect_command(self.cluster, f"spool-{host}", host)
        flags = f"--tier={host.split('-')[0]}", "--ring-size=1M", "--name-routes"
        variables = os.environ | {"KNOWN_HOST": host, **variables}
        process = spawn([*sink, *flags, "--", *command], host, env=variables)
        self.hosts.append(process)
        until(lambda: listening(port) if port else "tracing as" in err(process), 60, host)

    def service(self, host, port, handler):
        """Serves `handler`, a function of the script. With no port, it is simply called."""
        role = f"{handler.__name__} {port or 0}"
        self.trace(host, [sys.executable, sys.argv[0]], port, KNOWN_ROLE=role)

    def untraced(self, port, handler):
        variables = os.environ | {"KNOWN_ROLE": f"{handler.__name__} {port}"}
        spawn([sys.executable, sys.argv[0]], handler.__name__, env=variables)
        until(lambda: listening(port), 60, handler.__name__)

    def compile(self, name, source):
        file = write(f"{name}.c", '#include "serve.h"\n' + source)
        flags = "-O1 -fno-inline -g -w -pthread -D_GNU_SOURCE".split()
        subprocess.run(["gcc", *flags, f"-I{Path(__file__).parent}", "-o", name, file], check=True)
        return f"./{name}"

    def nginx(self, host, port, servers):
        file = write(f"{host}.conf", NGINX % (host, servers))
        self.trace(host, ["nginx", "-p", DIR, "-e", "/dev/null", "-c", file], port)

    def redis(self, host, port):
        self.trace(host, ["redis-server", "--port", port, "--save", ""], port)

    def now(self):
        return time.time() - self.change

    def drive(self, port, rates, calm=12, slow=8, act=lambda: None):
        """rates(t) is {path: requests a second}.

        The incident begins at t = 0: the file `incident` appears, and act() runs in a thread.
        """
        self.change = time.time() + calm
        self.calm_from, self.end = self.change - calm + 1, self.change + slow

        def begin():
            Path("incident").touch()
            act()

        threading.Timer(calm, begin).start()
        self.load.run(port, lambda due: rates(due - self.change), self.end)

    def why(self):
        if self.cluster:
            time.sleep(1.5)
        else:
            stop(self.hosts)
            keep([self.calm_from, self.change, self.end, list(map(tuple, self.load.samples))])
        source = f"--cluster={self.cluster}" if self.cluster else "--input=recordings"
        return json.loads(subprocess.check_output([STITCH, "why", source, "--json"]))

    def false_phrases(self, answer):
        """Statements of the sentence that the client's own record contradicts."""
        baseline, (begin, end) = (
            [answer[side][edge] / 1e9 for edge in ("from_ns", "to_ns")]
            for side in ("baseline", "range")
        )
        if "load rose" in answer["verdict"]:
            moments = [begin + half / 2 for half in range(int(2 * (end - begin)) + 1)]
            most = max(self.load.rate(at - 2, at) for at in moments)
            usual = max(self.load.rate(at, at + 4) for at in (self.calm_from, self.change - 4.3))
            if most < 1.4 * usual:
                yield f"the client sent {usual:.0f} a second before, and at most {most:.0f} then"
        if "not finished" in answer["verdict"] and all(each.status for each in self.load.samples):
            yield "every request was answered"
        if "no endpoint is slower" in answer["verdict"]:
            for path in {sample.path for sample in self.load.samples}:
                before = self.load.percentile(*baseline, path)
                after = self.load.percentile(begin, end, path)
                if before and after > 3 * before + 10:
                    yield f"p99 of {path} went from {before:.1f} to {after:.1f} ms"

    def judge(self, truth, right=None, whole=None, path=None, least=2, phrases=True):
        """right(cause) tests the first cause, or whole(answer) the answer.

        The client's p99 of `path` must have grown `least` times.
        """
        calm = self.load.percentile(self.calm_from, self.change - 0.3, path)
        slow = self.load.percentile(self.change, self.end + 60, path)
        need(slow >= least * calm, f"the client's p99 only went from {calm:.1f} to {slow:.1f} ms")
        answer = self.why()
        false = list(self.false_phrases(answer)) if phrases else []
        holds = whole(answer) if whole else answer["causes"] and right(answer["causes"][0])
        facts = "; ".join([truth, *false])
        verdict(holds and not false, f"{facts}. `why` says: {answer['verdict']}")


class RecordedCase(Case):
    def __init__(self):
        super().__init__(False)
        self.calm_from, self.change, self.end, samples = kept()
        self.load.samples = [Sample(*sample) for sample in samples]

    def skip(self, *arguments, **options):
        pass

    trace = untraced = compile = drive = skip


def run(main, live=False):
    """Calls main(case), or in a process that `service` started, its handler.

    A live case asks a cluster, since the end of a recording would also end a hang.
    """
    if role := os.environ.get("KNOWN_ROLE"):
        name, port = role.split()
        handler = getattr(sys.modules["__main__"], name)
        return serve(int(port), handler) if int(port) else handler()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    main(Case(live) if LIVE else RecordedCase())
    need(False, "the script gave no verdict")
