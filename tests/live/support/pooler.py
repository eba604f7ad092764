"""PostgreSQL behind PgBouncer, and a client."""

import os
import re
import socket
import time
from pathlib import Path

from tests.live.support.script import listening, need, run, until

POOLER_APP = Path(__file__).with_name("pooler_app.py")
NOBODY = "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"
PG = max(Path("/usr/lib/postgresql").glob("*/bin"))


def pooled(cluster, settings="", flags=("--name-statements",)):
    """A traced PostgreSQL at 5432, behind a traced PgBouncer at 6432."""
    need(
        run(*NOBODY, PG / "initdb", "--no-sync", "-A", "trust", "-U", "lab", "pg").returncode == 0,
        "initdb",
    )
    server = PG / "postgres", "-D", "pg", "--fsync=off", "-h", "127.0.0.1", "-k", os.getcwd()
    cluster.collect("pg-1", *NOBODY, *server, flags=["--tier=postgres", *flags])
    until(lambda: run(PG / "pg_isready", "-h", "127.0.0.1").returncode == 0, 60, "PostgreSQL")
    Path("pgb.ini").write_text(
        "[databases]\npostgres = host=127.0.0.1 port=5432 user=lab\n"
        "[pgbouncer]\nlisten_addr = 127.0.0.1\n"
        "listen_port = 6432\nunix_socket_dir =\nauth_type = any\npool_mode = transaction\n"
        + settings
    )
    cluster.collect(
        "pool-1", *NOBODY, "/usr/sbin/pgbouncer", "pgb.ini", flags=["--tier=pgbouncer", *flags]
    )
    until(lambda: listening(6432), 60, "PgBouncer")


class Sql:
    """An untraced PostgreSQL client. `log` has a row for each simple query."""

    def __init__(self, log, port=6432):
        self.log, self.link = log, socket.create_connection(("127.0.0.1", port))
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.name = self.link.makefile("rb"), "%s:%d" % self.link.getsockname()
        start = b"\0\3\0\0user\0lab\0database\0postgres\0\0"
        self.link.sendall((len(start) + 4).to_bytes(4, "big") + start)
        self.reply()

    def reply(self):
        error = None
        while head := self.input.read(5):
            body = self.input.read(int.from_bytes(head[1:], "big") - 4)
            if head[:1] == b"E":
                error = re.search(b"\0C(.{5})\0", body)[1].decode()
            if head[:1] == b"Z":
                return error
        return error or "closed"

    def ask(self, text):
        start = time.time()
        self.link.sendall(
            b"Q" + (len(text.encode()) + 5).to_bytes(4, "big") + text.encode() + b"\0"
        )
        error = self.reply()
        self.log.append(
            {"client": self.name, "text": text, "error": error, "start": start, "end": time.time()}
        )
        return error

    def close(self):
        self.input.close()
        self.link.close()
