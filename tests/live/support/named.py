"""One server under `stitch record`, for the scripts about names of functions."""

import urllib.request

from tests.live.support.script import STITCH, err, listening, need, run, spawn, until


class Recorded:
    def __init__(self, *command):
        self.recorder = spawn([STITCH, "record", "--output=r.stitch", "--", *command], "record")
        until(lambda: listening(8001), 60, "the server")

    def get(self, path, times=1):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for _ in range(times):
            opener.open(f"http://127.0.0.1:8001{path}").read()

    def stacks(self):
        self.recorder.terminate()
        self.recorder.wait(60)
        need(" 0 lost" in err(self.recorder), "events were lost")
        return run(STITCH, "stacks", "--input=r.stitch").stdout
