"""Six of gunicorn's sync workers, which have no event loop, all hang in calls to a server that has
stopped answering.

Needs Debian's python3-gunicorn. CONTROL=1 leaves that server well. RIGHT: app's workers wait for
bank. WRONG: an event loop is said to be blocked.
"""

import sys
import time

from tests.live.support.cases import CONTROL, incident, judge, run

APP = """import http.client
def charge(): link = http.client.HTTPConnection("127.0.0.1", 24003); link.request("GET", "/charge"); link.getresponse().read(); link.close()
def app(env, start):
    if env["PATH_INFO"] == "/pay": charge()
    start("200 OK", [("Content-Length", "2")]); return [b"ok"]
"""  # noqa: E501


def bank(path):
    time.sleep(99 if incident() and not CONTROL else 0.02)


def main(c):
    c.service("bank-1", 24003, bank)
    open("web.py", "w").write(APP)
    c.trace(
        "app-1",
        [sys.executable, "-m", "gunicorn", "-w", 6, "-b", "127.0.0.1:24001", "web:app"],
        24001,
    )
    c.edge(24001)
    time.sleep(2)
    c.drive(24000, lambda t: {"/pay": 20, "/home": 60}, calm=15, slow=12, patience=4, linger=0.2)
    return judge(
        c,
        "all six of app-1's workers wait for bank-1",
        failures=True,
        right=["bank|24003"],
        place=["app"],
        wrong=["event loop"],
    )


run(main)
