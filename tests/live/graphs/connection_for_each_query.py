"""Node.js opens a connection to MariaDB for each query.

A login there is a few exchanges, each too quick to be followed. Their time must have a cause.
"""

import os

from tests.live.support.graphs import Rig, get
from tests.live.support.script import DIR, LIVE, verdict, write

API = """require("http").createServer((q, r) => {
  const link = require("/usr/share/nodejs/mysql").createConnection({host: "127.0.0.1"});
  link.query("select 1", () => { link.end(); r.end(); });
}).listen(8001)"""
DB = "mariadbd --no-defaults --user=root --skip-grant-tables --skip-name-resolve".split()

rig = Rig()
if LIVE:
    os.mkdir("data")
    os.environ["NODE_PATH"] = "/usr/share/nodejs"
    places = "--bind-address=127.0.0.1", f"--datadir={DIR}/data", f"--socket={DIR}/db.sock"
    rig.host("db", [*DB, *places], 3306)
    rig.host("api", ["node", write("api.js", API)], 8001)
    for _ in range(100):
        get(8001, "/order")
rows = [row for request in rig.requests() for row in request["blame"]]
unknown = sum(row["ns"] for row in rows if row["kind"] == "unknown")
login = sum(row["ns"] for row in rows if "logging in" in (row.get("reason") or ""))
verdict(unknown < login / 10, f"{login // 1000} us are logins, and {unknown // 1000} us unknown")
