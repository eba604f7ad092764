"""A blocking Python worker's `get` often lacks its callee if a `set` with `noreply` came just
before.

That is pymemcache's default for `set`. CONTROL=1: it waits for each `set`'s reply. Needs memcached,
python3-pymemcache and python3-gunicorn.
"""

import time
from collections import Counter

from tests.live.support.recorded import (
    CONTROL,
    PYTHON,
    finish,
    get,
    host,
    line,
    need,
    verdict,
    write,
)

write(
    "app.py",
    f"""from pymemcache.client.base import Client
cache = Client(("127.0.0.1", 11211), no_delay=True, default_noreply={not CONTROL})
def app(env, start):
    cache.set("a", "x" * 3000)
    cache.set("b", "x" * 3000)
    cache.get_many(["a", "b"])
    cache.get("c")
    start("200 OK", [("Content-Length", "0")])
    return []
""",
)
host("cache", ["memcached", "-u", "root", "-l", "127.0.0.1"], 11211)
host("api", [PYTHON, "-m", "gunicorn", "-b", "127.0.0.1:8001", "app:app"], 8001)
COUNT = 300
for _ in range(COUNT):
    need(b" 200 " in get(8001, "/orders"), "no reply")
    time.sleep(0.01)
listed = [r for r in finish() if r["hops"][0]["tier"] == "api"]
need(len(listed) == COUNT, f"{len(listed)} were listed")
wrong = [r for r in listed if len(r["hops"]) != (5 if CONTROL else 3)]
for request in wrong[-1:]:
    print(line(request))
kinds = dict(Counter(r["certainty"] for r in wrong))
verdict(
    len(wrong) <= COUNT // 100,
    "a callee for each `get`",
    f"{len(wrong)} of {COUNT} have not: {kinds}",
)
