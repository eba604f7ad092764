"""Slow PHP pages keep their connections until MariaDB turns new ones away with error 1040."""

import os
import subprocess
import time

from tests.live.support.script import DIR, LIVE, verdict, write
from tests.live.support.verdicts import run

PAGE = """<?php
header("Content-Length: 2");
try { $db = new mysqli("127.0.0.1", "wiki", "", "", 24002); }
catch (mysqli_sql_exception $e) { http_response_code(500); exit("no"); }
$db->query("select 1")->fetch_all();
if ($_SERVER["REQUEST_URI"] == "/history") {
  $link = fsockopen("127.0.0.1", 24003);
  fwrite($link, "GET /diff HTTP/1.1\\r\\nHost: a\\r\\n\\r\\n");
  fread($link, 4096);
}
echo "ok";
"""
POOL = f"""[global]
error_log = {DIR}/fpm.log
[www]
user = root
listen = 127.0.0.1:24001
pm = static
pm.max_children = 32
"""
EDGE = f"""server {{ listen 127.0.0.1:24000; location / {{
  include /etc/nginx/fastcgi_params;
  fastcgi_param SCRIPT_FILENAME {DIR}/index.php;
  fastcgi_pass 127.0.0.1:24001;
}} }}"""


def render(path):
    time.sleep(0.5)


def main(case):
    if LIVE:
        os.mkdir("db")
        db = ["mariadbd", "--no-defaults", "--user=root", f"--datadir={DIR}/db"]
        subprocess.run([*db, "--bootstrap"], input=b"select 1;\n", check=True, capture_output=True)
        db += ["--port=24002", "--socket=db.sock", "--skip-grant-tables", "--skip-name-resolve"]
        case.trace("db-1", [*db, "--max-connections=10"], 24002)
        case.service("render-1", 24003, render)
        write("index.php", PAGE)
        case.trace("wiki-1", ["php-fpm8.2", "-F", "-R", "-y", write(f"{DIR}/pool", POOL)], 24001)
        case.nginx("edge-1", 24000, EDGE)
    case.drive(24000, lambda t: {"/page": 20, "/history": 40 if t > 0 else 2})
    text = case.why()["verdict"]
    verdict("db on db-1" in text and "refused with MySQL error 1040" in text, text)


run(main)
