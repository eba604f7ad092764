"""Starts Debian's databases and caches. Each returns how a service is to call it."""

import subprocess
from pathlib import Path

from lab.grade.truth import Json
from lab.rig.network import free_address, port_of
from lab.rig.waiting import wait_until
from lab.suite.run import Run
from lab.suite.services.python_backends import connect_database

ACCOUNTS = 10_000
AS_NOBODY = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]


def _backend(kind: str, address: str) -> Json:
    return {"kind": kind, "host": kind, "address": address, "pool": 8}


def _quietly(*command: object, script: str = "") -> None:
    words = [str(word) for word in command]
    subprocess.run(words, input=script.encode(), check=True, capture_output=True, cwd="/")


def redis(run: Run) -> Json:
    address = free_address()
    options = (
        "--port",
        port_of(address),
        "--bind",
        "127.0.0.1",
        "--save",
        "",
        "--dir",
        run.scratch,
    )
    return _backend("redis", run.serve("redis", "redis", address, "redis-server", *options))


def memcached(run: Run) -> Json:
    address = free_address()
    command = (
        "memcached",
        "-u",
        "nobody",
        "-l",
        "127.0.0.1",
        "-p",
        port_of(address),
        "-t",
        2,
    )
    return _backend("memcached", run.serve("memcached", "memcached", address, *command))


def postgres(run: Run, syncs: bool = False) -> Json:
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    address, data = free_address(), run.scratch / "postgres"
    _quietly(*AS_NOBODY, programs / "initdb", "--no-sync", "-A", "trust", "-U", "lab", data)
    table = (
        "create table accounts (id int primary key, balance int);\n"
        f"insert into accounts select generate_series(0, {ACCOUNTS}), 0;\nanalyze;\n"
    )
    server = *AS_NOBODY, programs / "postgres"
    _quietly(*server, "--single", "-D", data, "postgres", script=table)
    options = "-D", data, f"--fsync={syncs}", "-h", "127.0.0.1", "-p", port_of(address), "-k", data
    run.serve("postgres", "postgres", address, *server, *options)
    wait_until(lambda: "ready" in (data / "postmaster.pid").read_text(), "ready PostgreSQL")
    return _backend("postgres", address)


def pgbouncer(run: Run, database: Json, connections: int) -> Json:
    """It lends one of so many connections for each transaction."""
    address, config = free_address(), run.scratch / "pgbouncer.ini"
    config.write_text(
        f"[databases]\npostgres = host=127.0.0.1 port={port_of(database['address'])} user=lab\n"
        f"[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port_of(address)}\n"
        "unix_socket_dir =\nauth_type = any\npool_mode = transaction\n"
        f"default_pool_size = {connections}\n"
    )
    run.serve("pgbouncer", "pgbouncer", address, *AS_NOBODY, "/usr/sbin/pgbouncer", config)
    pooler = database | {"host": "pgbouncer", "address": address, "behind": database["host"]}
    cursors = [connect_database(pooler).cursor() for _ in range(connections)]
    for statement in "begin", "commit":  # It connects only when it must.
        for cursor in cursors:
            cursor.execute(statement)
    return pooler


def mariadb(run: Run) -> Json:
    address, data = free_address(), run.scratch / "mariadb"
    data.mkdir()
    script = run.scratch / "mariadb.sql"
    script.write_text(
        "create database lab;\nuse lab;\n"
        "create table accounts (id int primary key, balance int);\n"
        f"insert into accounts select seq, 0 from seq_0_to_{ACCOUNTS};\n"
    )
    options = [
        "--no-defaults",
        "--user=root",
        "--skip-grant-tables",
        "--skip-name-resolve",
        "--bind-address=127.0.0.1",
        "--innodb-log-file-size=8M",
        "--innodb-flush-log-at-trx-commit=0",
        f"--port={port_of(address)}",
        f"--datadir={data}",
        f"--socket={data}/socket",
        f"--init-file={script}",
    ]
    run.serve("mariadb", "mariadb", address, "/usr/sbin/mariadbd", *options)
    log = run.folder / "mariadb.log"
    wait_until(lambda: "ready for connections" in log.read_text(), "ready MariaDB")
    return _backend("mariadb", address)
