"""Starts the middle-tier services in lab/suite/services.

Each takes one JSON argument. All know `host`, `listen`, `truth` (a file to append to), `stages`
(lists of back ends, called at once within a list) and `trouble` (what to do, for `trouble_ms` at a
time, while `trouble_file` exists). Each service's own file names its further settings.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from lab.grade.truth import Json, append_lines
from lab.rig.network import free_address, port_of
from lab.rig.programs import ROOT, flags
from lab.suite import wire
from lab.suite.proxies import apache_config
from lab.suite.run import Run

SERVICES = Path(__file__).parent / "services"
NETTY = "netty-buffer netty-common netty-resolver netty-transport jctools-core"
JAVA_LIBRARIES = {
    "Service": "",
    "PlanService": "",
    "ClientService": NETTY,
    "NettyService": NETTY,
    "GrpcService": f"{NETTY} netty-codec netty-codec-http netty-codec-http2 netty-handler "
    "grpc-api grpc-context grpc-core grpc-netty guava perfmark-api",
    "TomcatService": "tomcat10-embed-core tomcat10-annotations-api",
    "JettyService": "jetty9-server jetty9-http jetty9-io jetty9-util servlet-api "
    "jetty9-http2-server jetty9-http2-common jetty9-http2-hpack",
}


def http(address: str, **settings: object) -> Json:
    """A back end that logs its own hops."""
    return {"kind": "http", "address": address, "pool": 8, **settings}


def trouble_file(run: Run) -> Path:
    return run.scratch / "trouble"


def current(package: str, program: str) -> str:
    """The path of a program from conda-forge, where Debian's is too old."""
    subprocess.run([ROOT / "tools/fetch-current", package], check=True)
    return str(ROOT / "build/test-tools" / package / "bin" / program)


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
    tier = host.partition("-")[0] if config.get("traced", True) else None
    return run.serve(host, tier, config["listen"], *command, json.dumps(config))


def gunicorn(run: Run, worker_class: str, *stages: list[Json]) -> str:
    config = _configure(run, "gunicorn", list(stages), {})
    application = f"lab.suite.services.wsgi_service:application({json.dumps(config)!r})"
    options = flags(bind=config["listen"], workers=2, worker_class=worker_class, keep_alive=60)
    command = sys.executable, "-m", "gunicorn", *options, "--threads=4", application
    return run.serve("gunicorn", "gunicorn", config["listen"], *command)


def wsgi(run: Run, server: str, *stages: list[Json], **settings: object) -> str:
    """`server` is one of those in wsgi_service.py."""
    command = sys.executable, "-m", "lab.suite.services.wsgi_service", server
    return _start(run, "python", list(stages), settings, *command)


def _wsgi_script(run: Run, *stages: list[Json], **settings: object) -> tuple[str, Path]:
    """For a server that embeds Python: the address to listen on, and the file to load."""
    config = _configure(run, "python", list(stages), settings)
    script = run.scratch / "service.wsgi"
    script.write_text(
        f"import sys\nsys.path.append({str(ROOT)!r})\n"
        "from lab.suite.services import wsgi_service\n"
        f"application = wsgi_service.application({json.dumps(config)!r})\n"
    )
    return config["listen"], script


def uwsgi(run: Run, *stages: list[Json], threads: int, **settings: object) -> str:
    address, script = _wsgi_script(run, *stages, **settings)
    options = flags(plugin="python3", http_socket=address, wsgi_file=script, threads=threads)
    modes = flags(processes=4, master=True, lazy_apps=True, die_on_term=True, thunder_lock=True)
    return run.serve("python", "python", address, "uwsgi", *options, *modes)


def apache_prefork(run: Run, *stages: list[Json]) -> str:
    """A process per connection, with Python in it."""
    address, script = _wsgi_script(run, *stages)
    (run.folder / "python.truth.jsonl").chmod(0o666)  # It gives up root.
    lines = "StartServers 64", "MaxSpareServers 128", f"WSGIScriptAlias / {script}"
    preload = f"WSGIImportScript {script} process-group=%{{GLOBAL}} application-group=%{{GLOBAL}}"
    config = run.scratch / "apache.conf"
    modules, group = "mpm_prefork authz_core wsgi", "WSGIApplicationGroup %{GLOBAL}"
    config.write_text(apache_config(run, address, modules, *lines, group, preload))
    command = "setsid", "/usr/sbin/apache2", "-DFOREGROUND", "-f", config
    return run.serve("python", "python", address, *command)


def python(run: Run, *stages: list[Json], host: str = "python", **settings: object) -> str:
    command = sys.executable, "-m", "lab.suite.services.python_service"
    return _start(run, host, list(stages), settings, *command)


def grpc(run: Run, *stages: list[Json], **settings: object) -> Json:
    command = sys.executable, "-m", "lab.suite.services.grpc_service"
    return grpc_backend(run, _start(run, "grpc", list(stages), settings, *command))


def grpc_backend(run: Run, address: str) -> Json:
    """For a server that cannot log its streams' ids."""
    wire.note_streams(run, address)
    return {"client": "grpc", "address": address}


def asyncio(run: Run, *stages: list[Json]) -> str:
    command = sys.executable, "-m", "lab.suite.services.asyncio_service"
    return _start(run, "asyncio", list(stages), {}, *command)


def planned(
    run: Run,
    *stages: list[Json],
    module: str,
    runner: tuple[str, ...] = (sys.executable, "-m"),
    **settings: object,
) -> str:
    """A service in Python that follows the plans of plans.py."""
    return _start(run, "python", list(stages), settings, *runner, f"lab.suite.services.{module}")


def node(run: Run, *stages: list[Json], host: str = "node", **settings: object) -> str:
    return _start(run, host, list(stages), settings, "node", SERVICES / "service.js")


def _compile_java(run: Run, main: str) -> list[str]:
    """Returns the arguments that run it."""
    libraries = f"gson postgresql {JAVA_LIBRARIES[main]}".split()
    path = ":".join([*(f"/usr/share/java/{name}.jar" for name in libraries), str(run.scratch)])
    sources = "-sourcepath", SERVICES, SERVICES / f"{main}.java"
    subprocess.run(["javac", "-cp", path, "-d", run.scratch, *sources], check=True)
    return ["-cp", path, main]


def java(run: Run, *stages: list[Json], main: str = "Service", **settings: object) -> str:
    options = "-Xms512m", "-Xmx512m", "-XX:ActiveProcessorCount=2", "-XX:+UseG1GC"
    machine = current("openjdk=25", "java") if settings.get("virtual") else "java"
    command = machine, *options, f"-Djava.io.tmpdir={run.scratch}", *_compile_java(run, main)
    return _start(run, "java", list(stages), settings, *command)


def netty(run: Run, *stages: list[Json], **settings: object) -> str:
    return _start(run, "netty", list(stages), settings, "java", *_compile_java(run, "NettyService"))


def puma(run: Run, *stages: list[Json], **settings: object) -> str:
    return _start(run, "ruby", list(stages), settings, "ruby", SERVICES / "service.rb")


def erlang(run: Run, backend: Json) -> str:
    config = _configure(run, "erlang", [], {})
    arguments = port_of(config["listen"]), port_of(backend["address"]), config["truth"]
    command = "escript", SERVICES / "service.erl", *arguments
    return run.serve("erlang", "erlang", config["listen"], *command)


def tokio(run: Run, backend: Json, threads: int) -> str:
    config = _configure(run, "rust", [], {})
    (run.scratch / "Cargo.toml").write_text(
        f"""package = {{ name = "service", version = "1.0.0", edition = "2021" }}
        bin = [{{ name = "service", path = "{SERVICES}/service.rs" }}]
        dependencies = {{ libc = "0.2", tokio = {{ version = "1", features = ["full"] }} }}"""
    )
    sources = 'crates-io.replace-with="debian"', 'debian.directory="/usr/share/cargo/registry"'
    build = "/usr/bin/cargo", "build", "--offline", *(f"--config=source.{s}" for s in sources)
    subprocess.run(build, cwd=run.scratch, env={"PATH": "/usr/bin"}, check=True)
    arguments = config["listen"], backend["address"], config["truth"], threads
    program = run.scratch / "target/debug/service"
    return run.serve("rust", "rust", config["listen"], program, *arguments)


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


def go_compiler(toolchain: str) -> Path:
    return Path("/usr/bin/go" if toolchain == "debian" else current("go-nocgo", "go"))


def build_go(source: Path, program: Path, toolchain: str = "debian", *options: str) -> Path:
    """A stripped program, by Debian's Go or a `current` one."""
    environment = dict(os.environ, GO111MODULE="off", GOPATH="/usr/share/gocode", CGO_ENABLED="0")
    command = [str(go_compiler(toolchain)), "build", "-ldflags=-s -w", *options, f"-o={program}"]
    subprocess.run(command, cwd=source, env=environment, check=True)
    return program


def go(
    run: Run, *stages: list[Json], host: str = "go", toolchain: str = "debian", **settings: object
) -> str:
    program = run.scratch / f"service-{toolchain}"
    if not program.exists():
        build_go(SERVICES / "go", program, toolchain)
    address = _start(run, host, list(stages), settings, "env", "GOMAXPROCS=4", program)
    if settings.get("traced", True):
        run.await_probes(host, "goroutines of")
    return address


def uring_cache(run: Run) -> Json:
    """A back end that speaks like Redis."""
    program, address = run.scratch / "uring_cache", free_address()
    subprocess.run(["clang-19", SERVICES / "uring_cache.c", "-luring", "-o", program], check=True)
    run.serve("uring", "uring", address, program, port_of(address), trouble_file(run))
    return {"kind": "redis", "host": "uring", "address": address, "pool": 8}
