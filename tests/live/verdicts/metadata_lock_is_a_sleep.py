"""An ALTER waits for an open transaction, and queries wait behind it in rounds of a second.

It gives up after 3 s, so that no thread ends its own wait.
"""

import os
import threading
import time

import pymysql

from tests.live.support.runtimes import share
from tests.live.support.script import DIR, LIVE, write
from tests.live.support.servers import incident
from tests.live.support.verdicts import holder, run

DB = "mariadbd --no-defaults --user=root --skip-grant-tables --skip-name-resolve".split()
TABLE = "create database shop;\ncreate table shop.orders (id int primary key);\n"
own = threading.local()


def connect():
    while True:
        try:
            return pymysql.connect(host="127.0.0.1", database="shop", autocommit=True).cursor()
        except pymysql.OperationalError:
            time.sleep(0.1)


def job():
    report, migration = connect(), connect()
    while not incident():
        time.sleep(0.1)
    report.execute("begin")
    report.execute("select * from orders")
    while True:
        try:
            migration.execute("alter table orders wait 3 add note text")
        except pymysql.OperationalError:
            time.sleep(1)


def app(path):
    if not hasattr(own, "session"):
        own.session = connect()
    own.session.execute("select * from orders")


def is_a_lock(answer):
    rows = [row for cause in answer["causes"] for row in [cause, *cause.get("via", [])]]
    sleeps = any("sleep" in (row["kind"], holder(row).get("doing")) for row in rows)
    return share(answer, tier="db", kind="lock") > 0.9 and not sleeps


def main(case):
    if LIVE:
        os.mkdir("data")
    places = "--bind-address=127.0.0.1", f"--datadir={DIR}/data", f"--socket={DIR}/db.sock"
    case.trace("db-1", [*DB, *places, f"--init-file={write('table.sql', TABLE)}"], 3306)
    case.service("jobs-1", None, job)
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/": 10}, slow=11)
    case.judge("queries wait for a metadata lock", whole=is_a_lock)


run(main)
