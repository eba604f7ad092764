"""Runs ordinary servers under `stitch record`, and lists their requests."""

import json
import os
import signal
import socket
import subprocess
import sys
import time
import traceback
import urllib.request
from pathlib import Path

from lab.rig.namespaces import keep_shared_memory_private
from lab.rig.programs import STITCH
from tests.live.support.outcome import BROKEN, HELD, RIG_FAILED

CONTROL = bool(os.environ.get("CONTROL"))
PYTHON = "/usr/bin/python3"
CLUSTER = "--cluster=127.0.0.1:7400"

keep_shared_memory_private()
for _name in [name for name in os.environ if name.lower().endswith("_proxy")]:
    del os.environ[_name]
DIR = os.getcwd()
now = time.monotonic_ns
_started, recorders = [], []


def _end(code, line):
    print(line, flush=True)
    os._exit(code)  # The kernel ends the namespace's other processes.


def _void(kind, error, trace):
    for process in _started[-6:]:
        print(f"--- {process.name}\n{log_of(process)[-600:]}")
    traceback.print_exception(error, file=sys.stdout)
    _end(RIG_FAILED, f"void: {error}")


def _too_long(*_):
    raise RuntimeError("the run took too long")


sys.excepthook = _void
signal.signal(signal.SIGALRM, _too_long)
signal.alarm(int(os.environ.get("LIMIT", 175)))


def verdict(right, expected, got):
    _end(HELD if right else BROKEN, f"expected: {expected}; got: {got}")


def need(holds, why):
    if not holds:
        raise RuntimeError(why)


def until(condition, seconds, what):
    end = time.monotonic() + seconds
    while not (found := condition()):
        need(time.monotonic() < end, f"waited in vain for {what}")
        time.sleep(0.05)
    return found


def write(name, text):
    path = Path(DIR, name)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return str(path)


def spawn(command, name, **options):
    log = open(f"{name}.log", "w")
    process = subprocess.Popen(
        command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, **options
    )
    process.name = name
    _started.append(process)
    return process


def log_of(process):
    return Path(f"{process.name}.log").read_text(errors="replace")


def run(*command, timeout=90, **options):
    return subprocess.run(
        command, capture_output=True, text=True, errors="replace", timeout=timeout, **options
    )


def stitch(*words):
    done = run(STITCH, *words)
    need(done.returncode == 0, f"stitch {words[0]}: {done.stderr}")
    return done.stdout


def objects(*words):
    return [json.loads(line) for line in stitch(*words, "--json").splitlines()]


def await_port(port):
    until(lambda: f":{port} " in run("ss", "-ltn").stdout, 40, f"port {port}")


def trace(name, *words, **options):
    """Starts `stitch record` or `stitch collect`, and waits until it is ready."""
    process = spawn([STITCH, *words], name, **options)
    until(lambda: "tracing as" in log_of(process) or process.poll() is not None, 90, name)
    need("tracing as" in log_of(process), f"{name} did not start")
    return process


def host(name, command, port=None, flags=(), **options):
    """Runs a server under a recorder of its own, as a host and tier of that name."""
    os.makedirs("recordings", exist_ok=True)
    own = [f"--output=recordings/{name}.stitch", f"--host={name}", f"--tier={name}"]
    recorders.append(trace(name, "record", *own, *flags, "--", *command, **options))
    if port:
        await_port(port)
    return recorders[-1]


def finish():
    """Ends the recordings, and returns all their requests. A run that lost events is void."""
    time.sleep(1)
    for process in recorders:
        process.terminate()
    for process in recorders:
        process.wait(60)
        need(" 0 lost" in log_of(process), f"{process.name} lost events")
    return objects("requests", "--input=recordings", "--origin=all")


def line(request):
    hops = " > ".join(
        f"{hop['tier']}[{hop.get('operation') or hop.get('endpoint')} {hop['outcome']}"
        f" {hop.get('code') or hop.get('http_status')}{' FAILED' if hop.get('failed') else ''}]"
        for hop in request["hops"][:8]
    )
    blame = [f"{row['tier']}/{row['kind']} {row['ns'] / 1e6:.1f}" for row in request["blame"][:2]]
    return (
        f"{request['latency_ns'] / 1e6:8.1f} ms {request['origin']} {request['certainty']}"
        f"{request['doubts'] or ''} failed={request.get('failed')} {hops} {blame}"
    )


def get(port, path="/", headers="", timeout=20):
    with socket.create_connection(("127.0.0.1", port), timeout) as link:
        link.sendall(
            f"GET {path} HTTP/1.1\r\nHost: a\r\nConnection: close\r\n{headers}\r\n".encode()
        )
        return b"".join(iter(lambda: link.recv(65536), b""))


def api(path):
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return json.load(opener.open(f"http://127.0.0.1:7500/api/v1/{path}", timeout=10))
    except OSError:
        return None


def serve(*flags):
    """Starts a lone stitcher."""
    process = spawn(
        [STITCH, "serve", "--data=data", "--memory=512M", "--disk=1G", *flags], "stitcher"
    )
    until(lambda: api("status"), 60, "the stitcher")
    return process


def nginx(http, name="nginx", workers=1):
    """The command for an nginx with these lines in its `http` block."""
    folders = "".join(
        f"{kind}_temp_path {DIR}/{name}-{kind};"
        for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    settings = f"""daemon off; user root; worker_processes {workers}; pid {DIR}/{name}.pid;
        error_log stderr; events {{ worker_connections 4096; }}
        http {{ {folders} client_max_body_size 0;
          log_format own '$status $request_time $request_method $request_uri $upstream_status';
          access_log {DIR}/{name}.access own;
          {http} }}"""
    return ["/usr/sbin/nginx", "-e", "stderr", "-c", write(f"{name}.conf", settings)]


def php_fpm(listen="127.0.0.1:9000", workers=4, more=""):
    settings = (
        f"[global]\nerror_log={DIR}/fpm.errors\ndaemonize=no\n[www]\nuser=root\nlisten={listen}\n"
        f"pm=static\npm.max_children={workers}\n{more}\n"
    )
    return ["/usr/sbin/php-fpm8.2", "-R", "-F", "-y", write("fpm.conf", settings)]


def certificate():
    """Writes k.pem and c.pem."""
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", "k.pem"]
    need(
        run("openssl", "req", "-x509", *key, "-out", "c.pem", "-subj", "/CN=a").returncode == 0,
        "openssl",
    )


def curl(*words):
    """Returns the status that it saw, and its exit code."""
    done = run("curl", "-gsk", "-m", "10", "-o", "/dev/null", "-w", "%{http_code}", *words)
    return int(done.stdout), done.returncode


def apache(lines, modules="", mpm="event"):
    """The command for an Apache on port 8001, with these settings and modules."""
    names = [f"mpm_{mpm}", "authz_core", *modules.split()]
    loads = "".join(f"LoadModule {n}_module /usr/lib/apache2/modules/mod_{n}.so\n" for n in names)
    own = (
        f"ServerName a\nUser www-data\nGroup www-data\nPidFile {DIR}/apache.pid\nErrorLog"
        f" {DIR}/apache.errors\n"
    )
    settings = write("apache.conf", f"{loads}{own}Listen 127.0.0.1:8001\n{lines}\n")
    return ["/usr/sbin/apache2", "-DFOREGROUND", "-f", settings]
