"""30% of a Node.js server's calls take 2 s, and their deadline is 1 s. It must get the rise.

CONTROL=1: the deadline is 5 s.
"""


from tests.live.support.runtimes import grpc_caller, share
from tests.live.support.script import CONTROL, write
from tests.live.support.verdicts import run

STOCK = """require("http2").createServer().on("stream", stream => {
  const slow = require("fs").existsSync("incident") && Math.random() < 0.3;
  stream.on("error", () => {}).on("wantTrailers", () => stream.sendTrailers({"grpc-status": 0}));
  setTimeout(() => {
    if (stream.closed) return;
    stream.respond({"content-type": "application/grpc"}, {waitForTrailers: true});
    stream.end(Buffer.alloc(5));
  }, slow ? 2000 : 2);
}).listen(24001, "127.0.0.1")"""


def main(case):
    case.trace("stock-1", ["node", write("stock.js", STOCK)], 24001)
    grpc_caller(case, 5 if CONTROL else 1)
    case.drive(24000, lambda t: {"/": 30}, calm=25, slow=20)
    case.judge(
        "stock is slow, and waits for nothing of web's",
        whole=lambda answer: share(answer, tier="stock") > 0.9
        and not any(
            "input from" in cause["text"] for cause in answer["causes"] if cause["share"] > 0.1
        ),
    )


run(main)
