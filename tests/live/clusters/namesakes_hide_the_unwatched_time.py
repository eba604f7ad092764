"""Two machines have one host name. The collector of one is stopped cleanly for 10 s.

CONTROL=1 gives the other machine another name.
"""

import time

from tests.live.support.operated import CONTROL, Cluster, Host, log, need, span, verdict

cluster = Cluster()
Host(cluster, "other" if CONTROL else "web", 8002).on_own_machine().collect().load()
web = Host(cluster, "web", 8001).on_own_machine().collect().load()
time.sleep(5)
web.collector.stop()
begin = time.time()
time.sleep(10)
end = time.time()
web.collect()
time.sleep(5)
need(cluster.is_final_within(60), "nothing becomes final")
listed = cluster.ask(f"requests?final=true&range={span(begin, end)}&entry=t8001")
note = cluster.note
audit = cluster.audit()
log(f"{web.made(begin, end)} requests were made, {len(listed)} are listed")
verdict(
    bool(note and audit["unwatched"]),
    "that time is unwatched in the audit, and the answer has a note",
    f"unwatched {audit['unwatched']}, missing {audit['missing']}, note {note!r}",
)
