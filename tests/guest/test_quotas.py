"""Before Linux 6.18 a quota stops a whole queue, and those that wait in it have no switch."""

from collections import Counter

GROUP = "/sys/fs/cgroup/quota"
SERVER = """
import http.server, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        until = time.thread_time() + 0.05
        while time.thread_time() < until: pass
        self.send_response(204), self.end_headers()
http.server.HTTPServer(("127.0.0.1", 8001), Handler).serve_forever()
"""
CLIENT = """import urllib.request as web
for _ in range(4): web.build_opener(web.ProxyHandler({})).open("http://127.0.0.1:8001")"""


def test_a_thread_that_waits_for_its_turn_in_a_throttled_queue_is_throttled(guest):
    """It shares a tenth of a CPU with a spinner, which is running for half of the throttlings."""
    server = guest.start(f"taskset -c 1 python3 -c '{SERVER}'", port=8001)
    spinner = guest.start("taskset -c 1 sh -c 'while :; do :; done'")
    guest.run(f"echo +cpu >/sys/fs/cgroup/cgroup.subtree_control; mkdir {GROUP}")
    with guest.record(f"--pid={server}") as recording:
        guest.run(f"for pid in {server} {spinner}; do echo $pid >{GROUP}/cgroup.procs; done")
        guest.run(f"echo 10000 >{GROUP}/cpu.max; taskset -c 0 python3 -c '{CLIENT}'")
        guest.run(f"kill {spinner}")
    kinds = Counter()
    for request in recording.ask("requests"):
        for row in request["blame"]:
            kinds[row["kind"]] += row["ns"]
    assert kinds["throttled"] > 5 * kinds["runqueue"] > 0, kinds
