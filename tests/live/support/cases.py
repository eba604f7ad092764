"""Stages an incident on traced servers, with load by a timetable, and grades a bare `why`.

A script's `main` returns 0 if the answer is right, 1 if not, and 2 for a void run. CONTROL=1 cures
the incident. LIVE=1 asks a cluster of three, not recordings. SHOW=1 prints the whole answer.
"""

import collections
import glob
import json
import os
import random
import re
import resource
import selectors
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback

from lab.rig.programs import STITCH
from tests.live.support.outcome import BROKEN, HELD, RIG_FAILED

SCRIPT = os.path.abspath(sys.argv[0])
CONTROL = bool(os.environ.get("CONTROL"))
CURE = bool(os.environ.get("CURE"))
HOST = os.environ.get("CASE_HOST", "")
Sample = collections.namedtuple("Sample", "due took path status")
mine = threading.local()
threading.excepthook = lambda e: isinstance(e.exc_value, OSError) or traceback.print_exception(
    e.exc_value
)


def incident():
    return os.path.exists("incident")


def clock():
    """In a server: seconds since the incident began, negative before."""
    if "zero" not in clock.__dict__:
        if not os.path.exists("zero"):
            return -1e9
        clock.zero = float(os.readlink("zero.link"))
    return time.time() - clock.zero


def listening(port):
    return any(
        row[1].endswith(f":{port:04X}") and row[3] == "0A"
        for name in glob.glob("/proc/net/tcp*")
        for row in map(str.split, open(name))
    )


def whole(data):
    head, gap, body = data.partition(b"\r\n\r\n")
    if gap and b"chunked" in head:
        return body.endswith(b"0\r\n\r\n")
    length = re.search(rb"(?i)content-length: *(\d+)", head)
    return bool(gap) and len(body) >= (int(length[1]) if length else 0)


def dial(port, timeout=None):
    link = socket.create_connection(("127.0.0.1", port), timeout)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def get(port, path="/", timeout=None):
    """One call on this thread's kept connection. Returns the status."""
    links, data = mine.__dict__.setdefault("links", {}), b""
    if port not in links:
        links[port] = dial(port, timeout)
    try:
        links[port].sendall(f"GET {path} HTTP/1.1\r\nHost: case\r\n\r\n".encode())
        while not whole(data):
            if not (more := links[port].recv(1 << 16)):
                raise ConnectionError
            data += more
    except OSError:
        links.pop(port).close()
        raise
    return int(data[9:12])


def redis(port, *words):
    links = mine.__dict__.setdefault("links", {})
    if port not in links:
        links[port] = dial(port)
    links[port].sendall(
        (f"*{len(words)}\r\n" + "".join(f"${len(str(w))}\r\n{w}\r\n" for w in words)).encode()
    )
    return links[port].recv(1 << 16)


def serve(port, handler):
    """A thread for each connection. handler(path) gives a status, or None for 200."""

    def talk(link):
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with link:
            while request := link.recv(4096):
                link.sendall(
                    b"HTTP/1.1 %d X\r\nContent-Length: 3\r\n\r\nok\n"
                    % (handler(request.split()[1].decode()) or 200)
                )

    listener = socket.create_server(("127.0.0.1", port), backlog=4096)
    while True:
        threading.Thread(target=talk, args=[listener.accept()[0]], daemon=True).start()


class Case:
    def __init__(self, live):
        self.stitch = STITCH
        self.hosts, self.samples, self.cluster, self.up, self.count = [], [], None, None, 0
        self.folder = os.getcwd()
        os.chmod(self.folder, 0o755)
        os.mkdir("recordings")
        os.environ.update(STITCH_CONFIG="", PYTHONDONTWRITEBYTECODE="1")
        for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
            del os.environ[name]  # The servers call only each other, on this namespace's loopback.
        if live:
            self.up = subprocess.Popen(
                [
                    self.stitch,
                    "up",
                    "--nodes",
                    "3",
                    "--data",
                    "cluster",
                    "--port",
                    "7400",
                    "--memory",
                    "512M",
                    "--disk",
                    "1G",
                ],
                stdout=open("up.log", "w"),
                stderr=subprocess.STDOUT,
            )
            self.until(lambda: os.path.exists("cluster/cluster.json"))
            time.sleep(0.2)
            self.cluster = re.search(r"127\.0\.0\.1:74\d\d", open("cluster/cluster.json").read())[0]

    def until(self, condition):
        for _ in range(1200):
            if condition():
                return
            time.sleep(0.05)
        raise TimeoutError

    def trace(self, host, command, port=None, flags=("--name-routes",), **env):
        """Traces `command` as `host`, whose tier is its name up to the dash."""
        self.count += 1
        name = f"{host}.{self.count}"
        where = (
            ["collect", "--cluster", self.cluster, "--spool", f"spool-{host}"]
            if self.cluster
            else ["record", "--output", f"recordings/{name}.stitch"]
        )
        with open(f"{name}.log", "w") as log:
            process = subprocess.Popen(
                [
                    self.stitch,
                    *where,
                    "--host",
                    host,
                    "--tier",
                    host.split("-")[0],
                    "--ring-size",
                    "2M",
                    *flags,
                    "--",
                    *map(str, command),
                ],
                stdout=log,
                stderr=log,
                env={**os.environ, "CASE_HOST": host, **env},
                start_new_session=True,
            )
        self.hosts.append(process)
        self.until(
            lambda: process.poll() is not None
            or (listening(port) if port else "tracing as" in open(f"{name}.log").read())
        )
        assert process.poll() is None, open(f"{name}.log").read()
        return process

    def service(self, host, port, handler, **options):
        """Serves `handler`, a function of the case's own file. With no port, it is just called."""
        return self.trace(
            host,
            [sys.executable, "-B", SCRIPT],
            port,
            CASE_ROLE=f"{handler.__name__} {port or 0}",
            **options,
        )

    def untraced(self, port, handler):
        self.hosts.append(
            subprocess.Popen(
                [sys.executable, "-B", SCRIPT],
                env={**os.environ, "CASE_ROLE": f"{handler.__name__} {port}"},
            )
        )
        self.until(lambda: listening(port))

    def nginx(self, host, port, http):
        open(f"{host}.conf", "w").write(
            f"""daemon off; user root; worker_processes 1; pid {host}.pid; error_log /dev/null; events {{ worker_connections 8000; }}
            http {{ access_log off; client_body_temp_path b; proxy_temp_path p; fastcgi_temp_path f; uwsgi_temp_path u; scgi_temp_path s;
                    keepalive_requests 100000; proxy_http_version 1.1; proxy_set_header Connection ""; {http} }}"""  # noqa: E501
        )
        return self.trace(
            host, ["nginx", "-p", self.folder, "-e", "/dev/null", "-c", f"{host}.conf"], port
        )

    def edge(self, *ports, host="edge-1", port=24000):
        servers = "".join(f"server 127.0.0.1:{each} max_fails=0; " for each in ports)
        return self.nginx(
            host,
            port,
            (
                f"upstream a {{ {servers} keepalive 64; }} server {{ listen 127.0.0.1:{port};"
                " location / { proxy_pass http://a; } }"
            ),
        )

    def drive(self, port, rates, calm=12, slow=8, act=None, most=900, linger=2, patience=None):
        """Poisson load. rates(t) is {path or (port, path): requests a second}. At t = 0 the file
        `incident` appears and act() is called.

        With `patience`, a client hangs up after so many seconds, and its status is -1.
        """
        self.zero = time.time() + calm
        self.calm_from, self.end, self.samples = self.zero - calm + 1, self.zero + slow, []

        def begin():
            open("incident", "w").close()
            if act:
                act()

        if slow:
            os.symlink(str(self.zero), "zero.link")
            open("zero", "w").close()
            timer = threading.Timer(calm, begin)
            timer.daemon = True
            timer.start()
        poller, idle, busy = selectors.EpollSelector(), collections.defaultdict(list), {}
        waiting, due, path = collections.deque(), time.time(), None

        def finish(link, status):
            began, (to, asked), data = busy.pop(link)
            poller.unregister(link)
            self.samples.append(Sample(began, time.time() - began, asked, status))
            (
                idle[to].append(link)
                if status > 0 and b"onnection: close" not in data
                else link.close()
            )

        def take(to):
            while idle[to]:
                link = idle[to].pop()
                try:
                    link.recv(1, socket.MSG_DONTWAIT | socket.MSG_PEEK)
                except BlockingIOError:
                    return link
                except OSError:
                    pass
                link.close()
            return dial(to)

        while (now := time.time()) < self.end or ((busy or waiting) and now < self.end + linger):
            while due <= min(now, self.end):
                if path:
                    waiting.append((due, path if isinstance(path, tuple) else (port, path)))
                table = rates(due - self.zero)
                total = sum(table.values())
                path = random.choices(list(table), list(table.values()))[0] if total else None
                due += random.expovariate(total) if total else 0.02
            while waiting and len(busy) < most:
                began, (to, asked) = waiting.popleft()
                try:
                    link = take(to)
                    link.sendall(f"GET {asked} HTTP/1.1\r\nHost: case\r\n\r\n".encode())
                except OSError:
                    self.samples.append(Sample(began, time.time() - began, asked, 0))
                    continue
                busy[link] = [began, (to, asked), b""]
                poller.register(link, selectors.EVENT_READ)
            while patience and busy and now - busy[link := next(iter(busy))][0] > patience:
                finish(link, -1)
            wait = max(0, due - time.time()) if due < self.end else 0.01
            for key, _ in poller.select(min(wait, 0.01)):
                try:
                    more = key.fileobj.recv(1 << 16)
                except OSError:
                    more = b""
                data = busy[key.fileobj][2] = busy[key.fileobj][2] + more
                if not more or whole(data):
                    finish(key.fileobj, int(data[9:12]) if more else 0)
        self.samples += [
            Sample(began, now - began, asked, None) for began, (_, asked), _ in busy.values()
        ]
        self.links = [*busy, *idle.values()]

    def between(self, begin, end, path=None):
        return [s for s in self.samples if begin <= s.due + s.took < end and path in (None, s.path)]

    def percentile(self, begin, end, path=None, part=0.99):
        times = sorted(s.took for s in self.between(begin, end, path))
        return 1000 * times[int(part * len(times))] if times else 0

    def failing(self, begin, end, path=None):
        some = [s.status for s in self.between(begin, end, path) if s.status is not None]
        return sum(status != 200 for status in some) / max(1, len(some))

    def sent(self, begin, end):
        return sum(begin <= s.due < end for s in self.samples) / (end - begin)

    def stop(self):
        for process in self.hosts:
            process.terminate()
        while self.hosts:
            process = self.hosts.pop()
            try:
                process.wait(8)
            except subprocess.TimeoutExpired:
                process.kill()

    def ask(self, command, *flags):
        if self.cluster:
            time.sleep(0 if hasattr(self, "asked") else 1.5)
        else:
            self.stop()
        self.asked = True
        return subprocess.check_output(
            [
                self.stitch,
                command,
                *(["--cluster", self.cluster] if self.cluster else ["--input", "recordings"]),
                *flags,
            ],
            text=True,
        )

    def why(self, *flags):
        answer = json.loads(self.ask("why", "--json", *flags))
        if os.environ.get("SHOW"):
            print(
                self.ask("why", *flags),
                "zero",
                self.zero,
                "range",
                self.span(answer),
                "baseline",
                self.span(answer, "baseline"),
            )
        return answer

    def span(self, answer, side="range"):
        """In seconds from the incident's start."""
        return [
            round(((answer.get(side) or {}).get(edge) or 0) / 1e9 - self.zero, 1)
            for edge in ("from_ns", "to_ns")
        ]

    def false_phrases(self, answer):
        """Statements of the sentence that the client's own record contradicts."""
        text, found = answer["verdict"], []
        span = [self.zero + at for side in ("baseline", "range") for at in self.span(answer, side)]
        if "load rose" in text and self.sent(self.zero, self.end) < 1.3 * self.sent(
            self.calm_from, self.zero
        ):
            found.append("'load rose', though the client sent no more")
        if "no endpoint is slower" in text:
            for path in {s.path for s in self.samples}:
                before, after = self.percentile(*span[:2], path), self.percentile(*span[2:], path)
                if before and after > 3 * before + 10:
                    found.append(
                        f"'no endpoint is slower', though p99 of {path} went from {before:.1f} to"
                        f" {after:.1f} ms"
                    )
        return found

    def judge(self, truth, right, place, failures=False, path=None):
        """right(cause) and place(cause) test the first cause, or with `failures` the first cause of
        failures.
        """
        before, after = (self.calm_from, self.zero - 0.3), (self.zero, self.end + 60)
        calm, slow, failed = (
            self.percentile(*before, path),
            self.percentile(*after, path),
            self.failing(*after),
        )
        answer = self.why()
        causes, false = (
            (answer.get("failures") or {}).get("causes") if failures else answer["causes"]
        ), self.false_phrases(answer)
        grade = (
            "silent"
            if answer["state"] in ("calm", "too_little_data")
            else (
                "wrong"
                if false or not causes
                else "right"
                if right(causes[0])
                else "vague"
                if place(causes[0])
                else "wrong"
            )
        )
        print(
            (
                f"client   p99 {calm:.1f} to {slow:.1f} ms; failed {self.failing(*before):.1%} to"
                f" {failed:.1%}"
            ),
            *false,
        )
        if self.failing(*before) > 0.02:
            print(
                "void: requests failed before the incident",
                collections.Counter((s.path, s.status) for s in self.samples).most_common(9),
            )
            return 2
        if CONTROL:
            print(f"expected no incident at the client; `why` says: {answer['verdict']}")
            return 0 if slow < 2 * calm + 25 and failed < 0.02 else 2
        if failed < 0.05 if failures else slow < 2 * calm:
            print(f"void: the client saw too little. `why` says: {answer['verdict']}")
            return 2
        print(f"expected: {truth}; got ({grade}): {answer['verdict']}")
        return int(grade != "right")


class RiseCase(Case):
    """Judges a rise of latency, and checks a claim of more load over the answer's own range."""

    def p99s(self, path=None):
        return self.percentile(self.calm_from, self.zero - 0.3, path), self.percentile(
            self.zero, self.end + 60, path
        )

    def periods(self):
        return [
            "--range",
            f"{self.zero:.1f}..{self.end:.1f}",
            "--baseline",
            f"{self.calm_from:.1f}..{self.zero - 1:.1f}",
        ]

    def false_phrases(self, answer):
        """Statements of the sentence that the client's own record contradicts."""
        text, found = answer["verdict"], []
        span = [
            answer[side][edge] / 1e9
            for side in ("baseline", "range")
            for edge in ("from_ns", "to_ns")
        ]
        if "load rose" in text:
            most = max(
                self.sent(at - 2, at)
                for at in [span[2] + i / 2 for i in range(int(2 * (span[3] - span[2])) + 1)]
            )
            usual = max(self.sent(at, at + 4) for at in [self.calm_from, self.zero - 4.3])
            if most < 1.4 * usual:
                found.append(
                    f"'load rose': the client sent {usual:.0f} a second before, and at most"
                    f" {most:.0f} then"
                )
        if "no endpoint is slower" in text:
            for path in {s.path for s in self.samples}:
                before, after = self.percentile(*span[:2], path), self.percentile(*span[2:], path)
                if before and after > 3 * before + 10:
                    found.append(
                        f"'no endpoint is slower': p99 of {path} went from {before:.1f} to"
                        f" {after:.1f} ms"
                    )
        return found

    def judge(self, truth, right, place=lambda cause: False, path=None, least=2, whole=None):
        """right(cause) and place(cause) test the first cause. whole(answer), if given, grades
        instead.
        """
        calm, slow = self.p99s(path)
        answer = self.why()
        causes, false = answer["causes"], self.false_phrases(answer)
        grade = (
            "wrong"
            if false
            else (
                whole(answer)
                if whole
                else (
                    "silent"
                    if not causes
                    else "right"
                    if right(causes[0])
                    else "vague"
                    if place(causes[0])
                    else "wrong"
                )
            )
        )
        if os.environ.get("SHOW"):
            print(self.why(text=True))
            if self.zero - self.calm_from > 2:
                print("ranged  ", self.why(*self.periods())["verdict"])
        print(
            f"truth    {truth}\nclient   p99 {calm:.1f} ms when calm, {slow:.1f} ms in the incident"
        )
        print(*(f"false    {each}\n" for each in false), sep="", end="")
        if CURE:
            print(f"cured    {answer['verdict']}")
            return 0 if slow < 2 * calm + 10 else 1
        if slow < least * calm:
            print(f"void     the client saw too small a rise: {answer['verdict']}")
            return 2
        print(f"{grade:8} {answer['verdict']}")
        return 0 if grade == "right" else 1


def holder(cause):
    return cause.get("holder") or {}


def result(holds, expected, got):
    print(f"expected: {expected}; got: {got}")
    return int(not holds)


def run(main, live=False, kind=Case):
    if role := os.environ.get("CASE_ROLE"):
        name, port = role.split()
        handler = getattr(sys.modules["__main__"], name)
        return serve(int(port), handler) if int(port) else handler()
    signal.signal(signal.SIGALRM, lambda *_: 1 / 0)
    signal.alarm(300)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    code, case = 2, None
    try:
        case = kind(live or os.environ.get("LIVE"))
        code = main(case)
    except Exception:
        traceback.print_exc()
    if case:
        case.stop()
        if case.up:
            case.up.terminate()
            case.up.wait()
    sys.stdout.flush()
    os._exit({0: HELD, 1: BROKEN}.get(code, RIG_FAILED))


def judge(c, truth, right, place, wrong=None, failures=False, path=None):
    """Each rule is a list of patterns, all of which must be in the sentence or in the text of its
    first causes.
    """
    before, after = (c.calm_from, c.zero - 0.3), (c.zero, c.end + 60)
    calm, slow, failed = c.percentile(*before, path), c.percentile(*after, path), c.failing(*after)
    answer = c.why()
    first = (answer.get("causes") or [])[:1] + ((answer.get("failures") or {}).get("causes") or [])[
        :1
    ]
    text, false = " | ".join(
        [answer["verdict"], *(x.get("text") or "" for x in first)]
    ), c.false_phrases(answer)

    def holds(rule):
        return bool(rule) and all(re.search(pattern, text) for pattern in rule)

    grade = (
        "silent"
        if answer["state"] in ("calm", "too_little_data")
        else (
            "wrong"
            if false or holds(wrong)
            else "right"
            if holds(right)
            else "vague"
            if holds(place)
            else "wrong"
        )
    )
    print(
        (
            f"client   p99 {calm:.1f} to {slow:.1f} ms; failed {c.failing(*before):.1%} to"
            f" {failed:.1%}"
        ),
        *false,
    )
    if c.failing(*before) > 0.02:
        print("void: requests failed before the incident")
        return 2
    if CONTROL:
        print(f"expected no incident at the client; `why` says: {answer['verdict']}")
        return 0 if slow < 2 * calm + 25 and failed < 0.02 else 2
    if failed < 0.05 if failures else slow < 2 * calm:
        print(f"void: the client saw too little. `why` says: {answer['verdict']}")
        return 2
    print(f"expected: {truth}; got ({grade}): {answer['verdict']}")
    return int(grade != "right")


def redis_server(c, host, port, *more):
    return c.trace(
        host, ["redis-server", "--port", port, "--bind", "127.0.0.1", "--save", "", *more], port
    )


def rabbitmq(c, host, port):
    open("rabbitmq.conf", "w").write(f"listeners.tcp.1 = 127.0.0.1:{port}\n")
    open("plugins", "w").write("[].")
    os.environ.update(
        HOME=c.folder,
        RABBITMQ_NODENAME="mq@localhost",
        RABBITMQ_CONFIG_FILE=f"{c.folder}/rabbitmq.conf",
        RABBITMQ_MNESIA_BASE=f"{c.folder}/mq",
        RABBITMQ_LOG_BASE=f"{c.folder}/mq",
        RABBITMQ_ENABLED_PLUGINS_FILE=f"{c.folder}/plugins",
        RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="+S 2:2 +sbwt none +sbwtdcpu none +sbwtdio none",
        LANG="C.UTF-8",
    )
    c.trace(host, ["/usr/lib/rabbitmq/bin/rabbitmq-server"], port)
    time.sleep(2)


def note(made, began, who):
    with open("ran.log", "a") as log:
        log.write(f"{made} {began} {time.time()} {who}\n")


def judge_backlog(c, truth, paths, right, wrong):
    """Each request to one of `paths` makes one job. `right` and `wrong` are patterns for the
    sentence.
    """
    ran = [
        (*map(float, row[:3]), row[3])
        for row in map(str.split, open("ran.log"))
        if float(row[0]) >= c.calm_from
    ]
    made = [
        s.due for s in c.samples if s.path in paths and s.status == 200 and s.due >= c.calm_from
    ]
    for name, begin, end in ("before", c.calm_from, c.zero), ("last 10 s", c.end - 10, c.end):
        some = [job for job in ran if begin <= job[1] < end]
        longest = max((job[1] - job[0] for job in some), default=0)
        print(
            f"workers  {name}: {sum(begin <= at < end for at in made) / (end - begin):.1f} made and"
            f" {len(some) / (end - begin):.1f} run a second, by"
            f" {len({job[3] for job in some})} workers,"
            f" {1000 * sum(job[2] - job[1] for job in some) / max(1, len(some)):.0f} ms each;"
            f" longest wait {longest:.2f} s"
        )
    print(f"workers  the longest job took {1000 * max(job[2] - job[1] for job in ran):.0f} ms")
    left = len(made) - sum(job[1] < c.end for job in ran)
    print(
        f"client   p99 {c.percentile(c.calm_from, c.zero):.1f} to"
        f" {c.percentile(c.zero, c.end + 60):.1f} ms; failed"
        f" {c.failing(c.calm_from, c.end + 60):.1%}; {left} jobs wait at the end"
    )
    answer = c.why()
    text = answer["verdict"]
    if os.environ.get("SHOW"):
        print(c.ask("queues"))
    if CONTROL:
        print(f"expected no backlog at the workers; `why` says: {text}")
        return 0 if left < 15 and longest < 1 else 2
    if left < 50 and longest < 3 or c.failing(c.calm_from, c.end + 60) > 0.02:
        print(f"void: no backlog, or requests failed. `why` says: {text}")
        return 2
    grade = (
        "silent"
        if answer["state"] in ("calm", "too_little_data")
        else (
            "wrong"
            if re.search(wrong, text) or not re.search("jobs|queue", text)
            else "right"
            if re.search(right, text)
            else "vague"
        )
    )
    print(f"expected: {truth}; got ({grade}): {text}")
    return int(grade != "right")
