"""Traced clients of MariaDB ask in every form, and some replies pause after their first rows.

Each page must have its queries as callees, and its pause as the database's time.
"""

import os
import subprocess

from tests.live.support.graphs import Rig, draw, get, ms
from tests.live.support.script import DIR, LIVE, need, verdict, write

PAGE = """<?php
$db = mysqli_init();
$tls = MYSQLI_CLIENT_SSL | MYSQLI_CLIENT_SSL_DONT_VERIFY_SERVER_CERT;
$flags = ($_GET["form"] & 1 ? MYSQLI_CLIENT_COMPRESS : 0) | ($_GET["form"] & 2 ? $tls : 0);
$db->real_connect("127.0.0.1", "root", "", "", 3306, null, $flags);
$db->query("create database if not exists shop");
$db->query("use shop");
$db->ping();
$db->query("create temporary table notes(text text)");
$db->query("load data local infile 'page.php' into table notes");
$statement = $db->prepare("select repeat('x', 200), seq from seq_1_to_900 where seq > ?");
$statement->execute([3]);
$statement->get_result()->fetch_all();
$statement->close();
$db->multi_query("select 1; select sleep(0.9)");
while ($db->store_result() && $db->next_result());
$db->close();
"""
QUERIES = 7
DB = "mariadbd --no-defaults --user=root --skip-grant-tables --skip-name-resolve".split()
PHP = "php -d mysqli.allow_local_infile=1 -S 127.0.0.1:8001".split()
CERTIFY = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=db -keyout key -out cert".split()

rig = Rig()
if LIVE:
    os.mkdir("data")
    subprocess.run(CERTIFY, check=True, capture_output=True)
    places = "--bind-address=127.0.0.1", f"--datadir={DIR}/data", f"--socket={DIR}/db.sock"
    rig.host("db", [*DB, *places, f"--ssl-key={DIR}/key", f"--ssl-cert={DIR}/cert"], 3306)
    rig.host("php", [*PHP, write("page.php", PAGE)], 8001)
    for form in [0, 1, 2, 3] * 2:
        status, _, body = get(8001, f"/orders?form={form}")
        need(status == 200, body)
found = rig.requests()
print(*map(draw, found), sep="\n")


def is_right(request):
    queries = [h for h in request["hops"][1:] if h.get("operation") not in (None, "ping")]
    at_db = sum(row["ns"] for row in request["blame"] if row["tier"] == "db") / 1e6
    return not request["doubts"] and len(queries) == QUERIES and at_db > 890 and ms(request) > 900


right = sum(map(is_right, found))
verdict(right == len(found) == 8, f"{right} of {len(found)} requests are right, and 8 were made")
