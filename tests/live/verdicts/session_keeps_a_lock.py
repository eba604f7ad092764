"""A job leaves a transaction open, and the lock that it has taken stays held."""

import threading
import time

import psycopg2

from tests.live.support.graphs import Rig
from tests.live.support.script import LIVE
from tests.live.support.servers import incident
from tests.live.support.verdicts import run

own = threading.local()


def connect():
    while True:
        try:
            return psycopg2.connect("host=127.0.0.1 user=postgres")
        except psycopg2.OperationalError:
            time.sleep(0.1)


def job():
    while not incident():
        time.sleep(0.1)
    session = connect()
    while True:
        session.cursor().execute("select pg_advisory_xact_lock(1)")
        time.sleep(0.4)
        session.commit()
        time.sleep(0.6)


def app(path):
    if not hasattr(own, "session"):
        own.session = connect()
        own.session.autocommit = True
    own.session.cursor().execute("select pg_advisory_xact_lock_shared(1)")


def main(case):
    case.trace("db-1", LIVE and Rig().postgres(), 5432)
    case.service("jobs-1", None, job)
    case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/": 20})
    case.judge(
        "jobs-1 keeps the lock for 400 ms after its select",
        right=lambda cause: 'jobs-1 keeps open with the lock after "select' in cause["text"],
    )


run(main)
