"""Node.js hangs up because its request's own call is refused. That request has failed.

CONTROL=1: it hangs up after an answer.
"""

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, need, run, verdict

BACK = "require('http').createServer((q, r) => setTimeout(() => r.end(), 50)).listen(8011)"
APP = """const http = require('http');
http.createServer((q, r) => http.get('http://127.0.0.1:' + process.argv[1], answer => {
  answer.resume(); r.destroy();
}).on('error', () => r.destroy())).listen(8001)"""

rig = Rig()
if LIVE:
    rig.plain("back", ["node", "-e", BACK], 8011)
    rig.host("app", ["node", "-e", APP, 8011 if CONTROL else 8099], 8001)
    for _ in range(6):
        need(
            run("curl", "-s", "http://127.0.0.1:8001/").returncode in (52, 56), "it did not hang up"
        )
found = rig.requests()
need(len(found) == 6, "not every request was traced")
failed = sum(bool(request.get("failed")) for request in found)
verdict(failed >= 3, f"{failed} of 6 that the server hung up on are failed")
