"""A shop feeds 300 Redis queues, each with one worker. One queue is then flooded for 20 s. `why`
must report the backlog, `queues` must list every queue or say that it does not, and the flood's
jobs must have their producers. CONTROL=1: 250 queues. Needs cc and redis-server.
"""

import json
import subprocess
import time

from tests.live.support.yard import (
    CONTROL,
    DIR,
    Client,
    Cluster,
    build_app,
    collect,
    deadline,
    detach,
    final_past,
    spawn,
    verdict,
    void,
)

deadline(240)
count, app = 250 if CONTROL else 300, build_app()
c = Cluster(3, ["--disk", "1G"])
spawn(["redis-server", "--port", 6400, "--bind", "127.0.0.1", "--save", "", "--dir", DIR], "redis")
time.sleep(1)
words = (
    "account admin album api article asset audit auth balance basket batch bill blog book cart"
    " catalog category channel chart chat".split()
)
queues = [f"{a}:{b}" for a in words for b in words][:count]
collect(c, "web", [app, "serve", 8001, 6400], "--tier", "web", "--name-routes")
collect(
    c, "worker", [app, "work", 6400, ",".join(queues), 20000], "--tier", "worker", "--name-routes"
)


def steady():
    client = Client(8001)
    while True:
        for queue in queues:
            client.get(f"/put/1/{queue}")
            time.sleep(1 / count)


detach(steady)
time.sleep(25)
_, body, note, _ = c.ask(0, "queues")
listed = {json.loads(line)["queue"] for line in body.splitlines()}
victim = next((q for q in queues if q not in listed), queues[0])
client, began = Client(8001), time.time()
while time.time() < began + 20:
    client.get(f"/put/10/{victim}")
    time.sleep(0.1)
waiting = int(
    subprocess.run(["redis-cli", "-p", "6400", "llen", victim], capture_output=True).stdout
)
if waiting < 300:
    void("no backlog formed")
why, incidents, ended = c.json(0, "why"), c.lines(0, "incidents"), time.time()
final_past(c, ended)
jobs = c.lines(
    0, f"requests?origin=job&brief=true&endpoint={victim}&range={ended - 2:.1f}..{ended:.1f}"
) or void("no jobs are listed")
if any(c.json(0, "audit")["lost"].values()):
    void("events were lost")
without = [job["producer_missing"] for job in jobs if not job["producer"]]
verdict(
    (
        len(listed) == count or bool(note),
        f"`queues` lists {len(listed)} of {count} queues, with the note {note!r}",
    ),
    (
        why["state"] == "backlog",
        (
            f"{waiting} jobs wait in {victim}; `why` is {why['state']}, and there are"
            f" {len(incidents)} incidents: {why['verdict']}"
        ),
    ),
    (
        not without,
        (
            f"{len(without)} of its last {len(jobs)} jobs lack their producer and wait, as"
            f" {set(without)}; they were enqueued in the last 25 s"
        ),
    ),
)
