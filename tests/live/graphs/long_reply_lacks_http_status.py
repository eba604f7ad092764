"""A successful reply that takes more than one write has no `http_status`.

CONTROL=1: the server writes each reply at once. Needs Node.js.
"""

from tests.live.support.recorded import finish, get, host, need, verdict, write

write(
    "app.js",
    """require("http").createServer((request, reply) => {
  reply.writeHead(201, {"Content-Length": 4});
  if (process.env.CONTROL) return reply.end("abcd");
  reply.write("ab");
  setTimeout(() => reply.end("cd"), 2);
}).listen(8001, "127.0.0.1");""",
)
host("api", ["node", "app.js"], 8001)
for _ in range(20):
    need(b" 201 " in get(8001, "/orders"), "no reply")
statuses = [r["hops"][0].get("http_status") for r in finish()]
need(len(statuses) == 20, f"{len(statuses)} were listed")
verdict(statuses == [201] * 20, "201 in all 20", set(statuses))
