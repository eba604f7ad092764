"""Each connection to MariaDB has one query inside TLS. A login is no request.

Its libssl has another name, so it gets no probes. CONTROL=1: it has its own, and the TLS is read.
"""

import os
import shutil

import pymysql

from lab.rig.programs import output
from tests.live.support.graphs import Rig, draw
from tests.live.support.script import CONTROL, DIR, LIVE, err, need, until, verdict

TIMES = 10
LIBSSL = f"/usr/lib/{os.uname().machine}-linux-gnu/libssl.so.3"
CLIENT = {"host": "127.0.0.1", "ssl": {"check_hostname": False}, "autocommit": None}
DB = "mariadbd --no-defaults --user=root --skip-grant-tables --skip-name-resolve".split()
CERTIFY = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=db -keyout key -out cert".split()

rig = Rig()
if LIVE:
    os.mkdir("data")
    output(*CERTIFY)
    library = shutil.copy(LIBSSL, DIR if CONTROL else f"{DIR}/tls.so")
    places = "--bind-address=127.0.0.1", f"--datadir={DIR}/data", f"--socket={DIR}/db.sock"
    tls = f"--ssl-key={DIR}/key", f"--ssl-cert={DIR}/cert"
    server = rig.plain("server", ["env", f"LD_PRELOAD={library}", *DB, *places, *tls], 3306)
    rig.host("db", server.pid)
    until(lambda: not CONTROL or "frames inside TLS" in err(rig.hosts[0]), 30, "the probes")
    for _ in range(TIMES):
        with pymysql.connect(**CLIENT) as database:
            database.query("select sleep(0.05)")
found = rig.requests()
print(*map(draw, found), sep="\n")
need(len(found) >= TIMES, "queries are missing")
verdict(len(found) == TIMES, f"{TIMES} connections with one query each give {len(found)} requests")
