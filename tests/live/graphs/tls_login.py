"""Each PostgreSQL login over TLS is a request.

CONTROL=1: sslmode=disable.
"""

import subprocess
import time

import psycopg2

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, DIR, LIVE, verdict

TIMES = 30


def connect_and_fail(rig):
    if LIVE:
        subprocess.run(
            (
                "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem"
                " -subj /CN=test && chown nobody key.pem"
            ),
            shell=True,
            check=True,
            capture_output=True,
        )
        rig.host(
            "postgres",
            rig.postgres()
            + [
                "-c",
                "ssl=on",
                "-c",
                f"ssl_cert_file={DIR}/cert.pem",
                "-c",
                f"ssl_key_file={DIR}/key.pem",
            ],
            5432,
        )
        time.sleep(1)
        for _ in range(TIMES):
            database = psycopg2.connect(
                host="127.0.0.1", user="postgres", sslmode="disable" if CONTROL else "prefer"
            )
            database.autocommit = True
            time.sleep(0.05)
            try:
                database.cursor().execute("do $$ begin raise sqlstate '53100'; end $$")
            except psycopg2.errors.DiskFull:
                pass
            database.close()
    return rig.requests()


if __name__ == "__main__":
    listed = len(connect_and_fail(Rig()))
    verdict(listed == TIMES, f"{TIMES} connections with one query each give {listed} requests")
