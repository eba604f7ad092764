"""A Node.js server answers each request before it reads the next. Then one endpoint blocks it.

Its event loop should not be called a worker.
"""

from tests.live.support.script import CONTROL, write
from tests.live.support.verdicts import run

SERVER = """require("http").createServer((request, reply) => {
  if (request.url == "/report") Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 150);
  %s;
}).listen(24000, "127.0.0.1");"""


def main(case):
    reply = 'setTimeout(() => reply.end("ok"), 10)' if CONTROL else 'reply.end("ok")'
    case.trace("web-1", ["node", write("server.js", SERVER % reply)], 24000)
    case.drive(24000, lambda t: {"/home": 60, "/report": 2 if t > 0 else 0})
    case.judge(
        "an event loop sleeps",
        whole=lambda answer: "sleep" in answer["verdict"] and "worker" not in answer["verdict"],
    )


run(main)
