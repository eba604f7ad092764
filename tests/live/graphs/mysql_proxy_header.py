"""Behind a balancer that sends a PROXY header, each MySQL login is a request of its own.

CONTROL=1 sends no header.
"""

import os
import time

import pymysql

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, DIR, LIVE, verdict, write

BALANCER = """global
  nbthread 1
defaults
  timeout connect 1s
  timeout client 9s
  timeout server 9s
listen mysql
  bind 127.0.0.1:3307
  server db 127.0.0.1:3306 %s
"""
FLAGS = """--user=root --skip-grant-tables --skip-name-resolve --bind-address=127.0.0.1
    --innodb-log-file-size=4M --innodb-use-native-aio=0 --proxy-protocol-networks=*"""

rig = Rig()
if LIVE:
    os.mkdir("db")
    places = f"--datadir={DIR}/db", f"--socket={DIR}/db.sock"
    rig.host("db", ["mariadbd", "--no-defaults", *places, *FLAGS.split()], 3306)
    settings = write("haproxy.cfg", BALANCER % ("" if CONTROL else "send-proxy-v2"))
    rig.host("lb", ["haproxy", "-db", "-f", settings], 3307)
    for _ in range(50):
        with pymysql.connect(host="127.0.0.1", port=3307, user="root") as database:
            database.cursor().execute("select sleep(0.004)")
        time.sleep(0.02)
strays = sum(r["hops"][0]["tier"] == "db" for r in rig.requests())
verdict(strays <= 5, f"{strays} requests begin at the database, which only the balancer calls")
