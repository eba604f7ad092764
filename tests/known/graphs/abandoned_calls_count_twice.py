"""Nginx gives up after 5 s on a backend that hangs for 80 s on 3,000 requests, 200 a second. Both
are traced. No request may be listed that was not made, `services` must count each call once, and no
incident may begin after the clients' trouble has ended. CONTROL=1: 1,000 requests hang. Needs cc
and nginx.
"""

import socket
import threading
import time

from tests.live.support.yard import (
    CONTROL,
    DIR,
    T0,
    Client,
    Cluster,
    build_app,
    collect,
    deadline,
    final_past,
    log,
    option,
    sleep_until,
    verdict,
    void,
)

deadline(240)
app, count, hang = build_app(), 1000 if CONTROL else option("count", 3000), option("hang", 80)
c = Cluster(3, ["--disk", "1G"])
with open(DIR + "/nginx.conf", "w") as file:
    file.write(
        f"""daemon off; user root; pid {DIR}/nginx.pid; error_log /dev/null; worker_rlimit_nofile 16000; events {{ worker_connections 15000; }}
        http {{ access_log off; server {{ listen 127.0.0.1:8001 backlog=4096;
        location / {{ proxy_pass http://127.0.0.1:8002; proxy_http_version 1.1; proxy_read_timeout 5s; }} }} }}"""  # noqa: E501
    )
collect(c, "back", [app, "serve", 8002, 8003], "--tier", "back", "--ring-size", "16M")
collect(c, "front", ["nginx", "-c", DIR + "/nginx.conf"], "--tier", "front", "--ring-size", "16M")
sent, running = 0, True


def steady():
    global sent
    while running:
        client = Client(8001)
        client.get("/item", 1000)
        client.socket.close()
        sent += 1
        time.sleep(0.02)


thread = threading.Thread(target=steady)
thread.start()
time.sleep(15)
began, sockets = time.time(), []
for i in range(count):
    sockets.append(socket.create_connection(("127.0.0.1", 8001)))
    sockets[-1].sendall(f"GET /item HTTP/1.1\r\nHost: x\r\nX-Us: {hang * 10**6}\r\n\r\n".encode())
    sleep_until(began + i / 200)
if any(s.recv(200)[9:12] != b"504" for s in sockets):
    void("not all timed out")
over = time.time()
sleep_until(over + hang + 3)
running = False
thread.join()
final_past(c, time.time() + 1)
if any(c.json(0, "audit")["lost"].values()):
    void("events were lost")
span, made = f"range={T0:.0f}..now", sent + count
origins = [r["origin"] for r in c.lines(0, f"requests?{span}&origin=all&brief=true", 60)]
back = next(
    edge["of_callee"] for edge in c.lines(0, "services?" + span) if edge["callee"] == "back"
)
later = [
    i["verdict"]
    for i in c.lines(0, "incidents")
    if i["began_ns"] / 1e9 > over + 10 and i["state"] == "failures"
]
why = c.json(0, "why")
log("a bare `why`, a minute after the last failure:", why["state"], "|", why["verdict"][:200])
verdict(
    (
        len(origins) == made,
        (
            f"{len(origins)} requests are listed, {origins.count('internal')} of them as internal;"
            f" {made} were made"
        ),
    ),
    (
        (back["calls"], back["failed"]) == (made, count),
        (
            f"`services` has {back['calls']} calls to back, with {back['failed']} failed; there"
            f" were {made}, with {count} failed"
        ),
    ),
    (not later, f"failures that began after the clients' last: {later}"),
)
