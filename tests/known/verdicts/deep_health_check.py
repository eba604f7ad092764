"""An optional cache stops. The API serves well without it, but its health check asks the cache and
answers 500, so HAProxy takes both servers out and answers 503 to everything.

After https://github.com/c2corg/v6_api/issues/573 and
https://github.com/open-craft/opencraft/pull/277. Needs Debian's haproxy. CONTROL=1 leaves the cache
out of the check. RIGHT: the failing health checks or the dead cache are named. VAGUE: lb-1's 503s
alone. WRONG: api is said to be dead or refusing, or store-1 is blamed, or neither lb-1 nor the
checks nor the cache is named.
"""

import collections
import time

from tests.live.support.cases import CONTROL, get, judge, mine, redis, redis_server, run


def api(path):
    try:
        cached = redis(24004, "GET", "page")
    except OSError:
        cached = None
    if not cached:
        mine.links.pop(24004, None)
    if path == "/health":
        return 200 if cached or CONTROL else 500
    get(24003, "/row")


def store(path):
    time.sleep(0.003)


def main(c):
    redis_server(c, "cache-1", 24004)
    c.service("store-1", 24003, store)
    c.service("api-1", 24001, api)
    c.service("api-2", 24002, api)
    open("lb.cfg", "w").write(
        "global\n nbthread 1\ndefaults\n mode http\n timeout connect 1s\n timeout client 60s\n"
        " timeout server 60s\nlisten api\n bind 127.0.0.1:24000\n option httpchk GET /health\n"
        " server a 127.0.0.1:24001 check inter 1s fall 2\n server b 127.0.0.1:24002 check inter 1s"
        " fall 2\n"
    )
    c.trace("lb-1", ["haproxy", "-db", "-f", "lb.cfg"], 24000)
    c.drive(
        24000,
        lambda t: {"/pay": 50, "/balance": 100},
        calm=15,
        slow=14,
        act=lambda: redis(24004, "shutdown", "nosave"),
    )
    print("client   statuses:", dict(collections.Counter(s.status for s in c.samples)))
    return judge(
        c,
        "cache-1 has stopped, api's health checks fail, and lb-1 has no server left",
        failures=True,
        right=["health|cache|24004"],
        place=["lb"],
        wrong=["connections to api[^;]* are refused|api[^;]* is dead|begin in store"],
    )


run(main)
