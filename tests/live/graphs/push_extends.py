"""A push that follows a reply is taken for more of that reply, so a quick request lasts for
seconds.

CONTROL=1: the connection listens to another channel, and reads another key, so it gets no push.
"""

import socket
import time

import psycopg2

from tests.live.support.graphs import Rig, draw, ms
from tests.live.support.script import CONTROL, LIVE, keep, kept, verdict

TIMES = 5


def command(link, *words):
    parts = "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
    link.sendall(f"*{len(words)}\r\n{parts}".encode())
    return link.recv(65536)


def timed(action):
    began = time.monotonic()
    action()
    return 1000 * (time.monotonic() - began)


def test(rig):
    if LIVE:
        rig.host("postgres", rig.postgres(), 5432)
        rig.host("redis", ["redis-server", "--port", "6379", "--save", ""], 6379)
        cursors = []
        for _ in range(2):
            database = psycopg2.connect(host="127.0.0.1", user="postgres", sslmode="disable")
            database.autocommit = True
            cursors.append(database.cursor())
        listener, notifier = cursors
        reader, writer = (socket.create_connection(("127.0.0.1", 6379)) for _ in range(2))
        listener.execute("listen " + ("other" if CONTROL else "jobs"))
        command(reader, "HELLO", "3")
        command(reader, "CLIENT", "TRACKING", "ON")
        time.sleep(0.5)
        took = []
        for _ in range(TIMES):
            took.append(timed(lambda: listener.execute("select 1")))
            took.append(
                timed(
                    lambda: command(
                        reader, "MGET", *(f"{'o' if CONTROL else 'k'}{n}" for n in range(40))
                    )
                )
            )
            for number in range(40):
                time.sleep(0.05)
                took.append(timed(lambda: notifier.execute("notify jobs")))
                took.append(timed(lambda: command(writer, "SET", f"k{number}", "1")))
            time.sleep(1)
            if not CONTROL:
                reader.recv(65536)
        keep(took)
    took = kept()
    found = rig.requests()
    slow = [r for r in found if ms(r) > max(took) + 100]
    for request in slow[-2:]:
        print(draw(request))
    return (
        bool(slow),
        (
            f"the clients' slowest took {max(took):.1f} ms; stitch lists {len(slow)} over 100 ms"
            f" slower, up to {max(map(ms, found)):.1f} ms"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
