"""A host's collector is stopped cleanly, and started 10 s later on its spool under another name.

CONTROL=1 keeps the name.
"""

import time

from tests.live.support.operated import CONTROL, Cluster, Host, log, need, span, verdict

cluster = Cluster()
other = Host(cluster, "other", 8002).collect().load()
web = Host(cluster, "web", 8001).collect().load()
time.sleep(5)
ids = {one["id"] for one in cluster.status()["hosts"] if one["host"] == "web"}
web.collector.stop()
begin = time.time()
time.sleep(10)
end = time.time()
web.name = "web" if CONTROL else "web-1"
web.collect()
time.sleep(5)
need(cluster.is_final_within(60), "nothing becomes final")
now = {one["id"] for one in cluster.status()["hosts"] if one["host"] == web.name}
need(ids == now, "its id has changed")
listed = cluster.ask(f"requests?final=true&range={span(begin, end)}&entry=t8001")
note = cluster.note
why = cluster.ask(f"why?range={span(begin, end)}")[0]
audit = cluster.audit()
log("why:", why["state"], "|", why["verdict"], "|", why["doubts"], "|", why["note"])
log(f"{web.made(begin, end)} requests were made, {len(listed)} are listed")
verdict(
    bool(note and audit["unwatched"]),
    "that time is unwatched in the audit, and the answer has a note",
    f"unwatched {audit['unwatched']}, missing {audit['missing']}, note {note!r}",
)
