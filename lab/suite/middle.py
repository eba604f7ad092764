"""Starts the middle-tier services in lab/suite/services.

Each takes one JSON argument. All know `host`, `listen`, `truth` (a file to append to), `stages`
(lists of back ends, called at once within a list) and `trouble` (what to do, for `trouble_ms` at a
time, while `trouble_file` exists). Each service's own file names its further settings.
"""

import json
import subprocess
import sys
from pathlib import Path

from lab.grade.truth import Json, append_lines
from lab.suite.run import Run, flags, free_address, port_of

SERVICES = Path(__file__).parent / "services"
JDBC_DRIVER = "/usr/share/java/postgresql.jar"
JSON_LIBRARY = "/usr/share/java/gson.jar"
NETTY_LIBRARIES = [
    f"/usr/share/java/{name}.jar"
    for name in "netty-buffer netty-common netty-resolver netty-transport jctools-core".split()
]


def http(address: str, **settings: object) -> Json:
    """A back end that logs its own hops."""
    return {"kind": "http", "address": address, "pool": 8, **settings}


def trouble_file(run: Run) -> Path:
    return run.scratch / "trouble"


def _configure(run: Run, host: str, stages: list[list[Json]], settings: Json) -> Json:
    truth = run.folder / f"{host}.truth.jsonl"
    append_lines(truth, [])
    return {
        "host": host,
        "listen": settings.get("listen") or free_address(),
        "truth": str(truth),
        "stages": stages,
        "trouble": "",
        "trouble_ms": run.random.randint(50, 90),
        "trouble_file": str(trouble_file(run)),
        **settings,
    }


def _start(run: Run, host: str, stages: list[list[Json]], settings: Json, *command: object) -> str:
    config = _configure(run, host, stages, settings)
    return run.serve(host, host.partition("-")[0], config["listen"], *command, json.dumps(config))


def gunicorn(run: Run, worker_class: str, *stages: list[Json]) -> str:
    config = _configure(run, "gunicorn", list(stages), {})
    application = f"lab.suite.services.wsgi_service:application({json.dumps(config)!r})"
    options = flags(bind=config["listen"], workers=2, worker_class=worker_class, keep_alive=60)
    command = sys.executable, "-m", "gunicorn", *options, "--threads=4", application
    return run.serve("gunicorn", "gunicorn", config["listen"], *command)


def python(run: Run, *stages: list[Json], host: str = "python", **settings: object) -> str:
    command = sys.executable, "-m", "lab.suite.services.python_service"
    return _start(run, host, list(stages), settings, *command)


def asyncio(run: Run, *stages: list[Json]) -> str:
    command = sys.executable, "-m", "lab.suite.services.asyncio_service"
    return _start(run, "asyncio", list(stages), {}, *command)


def node(run: Run, *stages: list[Json], **settings: object) -> str:
    return _start(run, "node", list(stages), settings, "node", SERVICES / "service.js")


def java(run: Run, *stages: list[Json], **settings: object) -> str:
    path = f"{JDBC_DRIVER}:{JSON_LIBRARY}:{run.scratch}"
    subprocess.run(["javac", "-cp", path, "-d", run.scratch, SERVICES / "Service.java"], check=True)
    options = (
        "-Xms512m",
        "-Xmx512m",
        "-XX:ActiveProcessorCount=2",
        "-XX:+UseG1GC",
        "-cp",
        path,
    )
    return _start(run, "java", list(stages), settings, "java", *options, "Service")


def netty(run: Run, *stages: list[Json], **settings: object) -> str:
    path = ":".join(map(str, [*NETTY_LIBRARIES, JSON_LIBRARY, run.scratch]))
    sources = SERVICES / "Service.java", SERVICES / "NettyService.java"
    subprocess.run(["javac", "-cp", path, "-d", run.scratch, *sources], check=True)
    return _start(run, "netty", list(stages), settings, "java", "-cp", path, "NettyService")


def php_fpm(run: Run, *stages: list[Json]) -> str:
    """It speaks FastCGI."""
    config = _configure(run, "php", list(stages), {})
    pool = run.scratch / "php.conf"
    lines = [
        f"[global]\nerror_log = {run.scratch}/php.log",
        f"[pool]\nuser = root\nlisten = {config['listen']}\npm = static\npm.max_children = 16",
        "clear_env = no\nphp_admin_value[ffi.enable] = true",
    ]
    pool.write_text("\n".join(lines))
    command = "env", f"SETTINGS={json.dumps(config)}", "/usr/sbin/php-fpm8.2", "-F", "-R", "-y"
    return run.serve("php", "php", config["listen"], *command, pool)


def go(run: Run, *stages: list[Json], **settings: object) -> str:
    program = run.scratch / "service"
    subprocess.run(["go", "build", "-o", program, SERVICES / "service.go"], check=True)
    return _start(run, "go", list(stages), settings, "env", "GOMAXPROCS=4", program)


def uring_cache(run: Run) -> Json:
    """A back end that speaks like Redis."""
    program, address = run.scratch / "uring_cache", free_address()
    subprocess.run(["clang-19", SERVICES / "uring_cache.c", "-luring", "-o", program], check=True)
    run.serve("uring", "uring", address, program, port_of(address), trouble_file(run))
    return {"kind": "redis", "host": "uring", "address": address, "pool": 8}
