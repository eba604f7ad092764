"""A Go server runs a tool for each request, which runs a hook, and the hook begins to sleep.

CONTROL=1: the server is in Python.
"""

import os
import subprocess

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, write
from tests.live.support.verdicts import run

SERVER = """package main
import ("net/http"; "os/exec")
func main() {
  http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
    said, _ := exec.Command("./tool").Output()
    w.Write(said)
  })
  http.ListenAndServe("127.0.0.1:24000", nil)
}"""
TOOL = '#!/bin/sh\nsaid=$(echo refs | ./hook | cat)\necho "$said" | cat\n'
HOOK = "#!/bin/sh\ncat\nif [ -e incident ]; then sleep 0.4; fi\necho done\n"


def forge(path):
    subprocess.run("./tool", stdout=subprocess.PIPE, check=True)


def is_right(cause):
    return (cause["kind"], cause.get("thread")) == ("sleep", "sleep") and cause["share"] > 0.8


def main(case):
    for name, text in ("tool", TOOL), ("hook", HOOK):
        os.chmod(write(name, text), 0o755)
    if CONTROL:
        case.service("forge-1", 24000, forge)
    elif LIVE:
        case.trace("forge-1", [Rig.go("forge", SERVER)], 24000)
    case.drive(24000, lambda t: {"/": 8})
    case.judge("the hook's sleep, three processes down", right=is_right)


run(main)
