"""A Node.js server's requests hang on a database for 20 s. The cluster must go on storing results.

After 110 requests for a light page, 250 users each ask for a page that makes 30 quick reads, one
after the other, and then a write. Redis holds writes back for 20 s. Three simulated hosts run
beside it. By default this replays what a real collector recorded of that. LIVE=1 runs the server
under `stitch collect`, and RECORD=FILE records it instead: both need node and redis. CONTROL=1
leaves the pause out. RESCUE=1 goes on to retire the host and restart its owner, and waits for the
end.
"""

import asyncio
import os
import socket
import time
from pathlib import Path

from lab.rig.programs import STITCH
from tests.live.support.stitchers import (
    CONTROL,
    DIR,
    Cluster,
    log,
    must,
    need,
    run,
    spawn,
    until,
    verdict,
)

USERS, READS, HANG = (
    int(os.environ.get(*one)) for one in [("USERS", 250), ("READS", 30), ("HANG", 20)]
)
PATIENCE = int(os.environ.get("PATIENCE", 90))
SERVER = r"""
const http = require('http'), net = require('net'), free = [];
const query = (...words) => new Promise(done => {
  const link = free.pop() || net.connect(6379, '127.0.0.1').setNoDelay();
  link.once('data', () => { free.push(link); done(); });
  link.write(`*${words.length}\r\n` + words.map(w => `$${w.length}\r\n${w}\r\n`).join(''));
});
http.createServer(async (request, reply) => {
  if (request.url == '/quit') process.exit();
  for (let i = 0; i < (request.url == '/home' ? 1 : +process.argv[2]); i++) await query('GET', 'item' + i);
  await query('SET', 'visit', '1');
  reply.end('ok');
}).listen(9000, '127.0.0.1');
"""  # noqa: E501


async def page(path=b"/page"):
    reader, writer = await asyncio.open_connection("127.0.0.1", 9000)
    writer.write(b"GET %s HTTP/1.1\r\nHost: shop\r\n\r\n" % path)
    need(b"200 OK" in await reader.read(1000), "a request failed")
    writer.close()


async def load():
    for together in [1] * 30 + [20] * 4:
        await asyncio.gather(*(page(b"/home") for _ in range(together)))
        await asyncio.sleep(0.03)
    if not CONTROL:
        must("redis-cli", "client", "pause", HANG * 1000, "write")
    await asyncio.gather(*(page() for _ in range(USERS)))
    await asyncio.sleep(HANG if CONTROL else 0)


def cpu():
    ticks = [
        Path(f"/proc/{node.pid}/stat").read_text().split()[13:15] for node in cluster.node.values()
    ]
    return [sum(map(int, one)) // 100 for one in ticks]


def look():
    status = cluster.status()
    lag = (status["now_ns"] - status["stored_before_ns"]) / 1e9
    shop = next((host for host in status["hosts"] if host["host"] == "shop"), {})
    why = cluster.json(0, "why") or {}
    log(
        (
            f"stored {lag:.0f} s ago, waits for {status['seal_waits_for']},"
            f" overloaded={status['overloaded']};"
        ),
        f"shop has {shop.get('acknowledged')} events; stitchers' CPU seconds {cpu()}\n        why:",
        why.get("verdict", "")[:230],
    )
    return lag


def serve_and_ask(*collector):
    spawn("redis", "redis-server", "--save", "", "--dir", DIR)
    (DIR / "server.js").write_text(SERVER)
    names = "--host=shop", "--tier=shop"
    traced = spawn("shop", STITCH, *collector, *names, "--", "node", "server.js", READS, cwd=DIR)
    until(40, lambda: ":9000" in must("ss", "-ltn"), "the server")
    time.sleep(2)
    asyncio.run(load())
    return traced


if path := os.environ.get("RECORD"):
    traced = serve_and_ask("record", f"--output={path}")
    socket.create_connection(("127.0.0.1", 9000)).sendall(
        b"GET /quit HTTP/1.1\r\nHost: shop\r\n\r\n"
    )
    os._exit(traced.wait())

cluster = Cluster()
cluster.fleet(
    "other", "--hosts=3", "--rate=2000", "--shape=lean", "--seconds=3000", "--incident=none"
)
until(30, lambda: cluster.status()["final_before_ns"] and cluster.lag() < 3, "final results")
if os.environ.get("LIVE"):
    serve_and_ask("collect", f"--cluster={cluster.addrs}", f"--spool={DIR / 'spool'}")
else:
    recording = Path(__file__).with_name(f"hung_node_requests{'_control' * CONTROL}.stitch")
    spawn("replay", STITCH, "replay", f"--cluster={cluster.addrs}", "--shift", recording)
    time.sleep(HANG + 12)
log("all requests have been answered")
end = time.monotonic() + PATIENCE
while (lag := look()) > 5 and time.monotonic() < end:
    time.sleep(min(15, max(end - time.monotonic(), 0)))
need(not any(cluster.status()["lost"].values()), "the collector lost events")
if lag <= 5:
    pages = cluster.lines(0, "requests?host=shop&brief=true") or []
    need(len(pages) >= USERS, "the server's requests are not in the results")
if os.environ.get("RESCUE"):
    owner = max(cluster.node, key=lambda i: cpu()[i])
    log(
        "retire:", run("timeout", 10, STITCH, "retire", f"--cluster={cluster.addrs}", "shop").stderr
    )
    look()
    cluster.kill(owner)
    cluster.start(owner)
    log(f"restarted stitcher {owner}")
    while look() > 5:
        time.sleep(60)
verdict(lag <= 5, f"stored results under 5 s old, {PATIENCE} s after the hang", f"{lag:.0f} s old")
