"""Node.js refuses an upload with 413, and its client stops sending. stitch lists a second request.

CONTROL=1: the upload is small, so the client sends all of it. Needs Node.js and curl.
"""

from pathlib import Path

from tests.live.support.recorded import (
    CONTROL,
    curl,
    finish,
    host,
    line,
    log_of,
    need,
    verdict,
    write,
)

write(
    "app.js",
    """require("http").createServer((request, reply) => {
  console.log("request");
  reply.writeHead(413, {"Content-Length": 0}).end();
}).listen(8001, "127.0.0.1");""",
)
Path("upload").write_bytes(b"y" * (100 if CONTROL else 3_000_000))
recorder = host("api", ["node", "app.js"], 8001)
COUNT = 40
for _ in range(COUNT):
    slowly = ["--limit-rate", "10M", "-H", "Expect:"]
    need(
        curl(*slowly, "--data-binary", "@upload", "http://127.0.0.1:8001/files")[0] == 413, "no 413"
    )
listed = [r for r in finish() if r["origin"] == "outside"]
need(log_of(recorder).count("request\n") == COUNT, "the server saw other requests")
for request in [r for r in listed if not r.get("endpoint")][:2]:
    print(line(request))
unmarked = sum(not r.get("endpoint") and not r["doubts"] for r in listed)
verdict(
    len(listed) == COUNT,
    f"{COUNT} requests",
    f"{len(listed)}; {unmarked} of the others have no doubt",
)
