"""Clients send a steady load, and the server stalls for 5 s at a time."""

import json
import subprocess
import threading
import time


from tests.live.support.script import STITCH, need, verdict
from tests.live.support.servers import incident, serve
from tests.live.support.verdicts import run


def api():
    ready = threading.Event()

    def compact():
        while True:
            ready.set()
            time.sleep(0.2)
            if incident():
                ready.clear()
                time.sleep(5)

    threading.Thread(target=compact, daemon=True).start()
    serve(24000, lambda path: ready.wait() and 200)


def main(case):
    case.service("api-1", None, api)
    answers = []

    def ask():
        for _ in range(20):
            time.sleep(1)
            for flags in [], ["--range=5s"]:
                why = [STITCH, "why", f"--cluster={case.cluster}", "--json", *flags]
                answers.append(json.loads(subprocess.check_output(why)))

    case.drive(24000, lambda t: {"/": 30}, calm=25, slow=30, act=ask)
    need(any(each["state"] == "rise" for each in answers), "no rise")
    wrong = sum(each["change"] == "load" or "load rose" in each["verdict"] for each in answers)
    verdict(not wrong, f"{wrong} of {len(answers)} verdicts tell of more load")


run(main, live=True)
