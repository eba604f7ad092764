"""An untraced process with four threads takes a Go service's only CPU in bursts.

CONTROL=1: it has one thread.
"""

import os

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, spawn
from tests.live.support.verdicts import holder, run

SERVICE = """package main
import "net/http"
func main() {
  http.ListenAndServe("127.0.0.1:24000", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
    for i := 0; i < 10000000; i++ {}
  }))
}"""
PACKER = r"""
static void* pack(void* _) {
  for (;; usleep(1000))
    while (!access("incident", F_OK) && time(0) % 2 == 0)
      for (volatile int i = 0; i < 100000; i++);
}
int main(int count, char** names) {
  while (--count) start(names[count], pack, 0);
  pause();
}
"""
PIN = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
NAMES = ["reader", "parser", "encoder", "writer"][: 1 if CONTROL else 4]


def main(case):
    if LIVE:
        # The kernel may share a CPU among sessions, and not among threads.
        eager = ["sh", "-c", 'echo -10 >/proc/self/autogroup; exec "$0" "$@"']
        spawn([*PIN, *eager, case.compile("packer", PACKER), *NAMES], "packer")
        case.trace("api-1", [*PIN, Rig.go("api", SERVICE)], 24000)
    case.drive(24000, lambda t: {"/": 20})
    case.judge(
        "one process takes the CPU",
        right=lambda cause: cause["kind"] == "runqueue"
        and holder(cause).get("thread") in NAMES
        and f"process {holder(cause).get('pid')}" in cause["text"],
    )


run(main)
