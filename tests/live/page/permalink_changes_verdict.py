"""The page's permalink has the very sentence of its view, through uneven traffic and an incident.

CONTROL=1 has even traffic and no incident.
"""

import json
import random
import time
import urllib.parse

from tests.live.support.cluster import Cluster
from tests.live.support.page import open_page
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, log, need, verdict, write

READ = """const link = [...document.querySelectorAll('a')].find(a => a.text == 'Permalink');
return link && [link.hash.slice(1), document.querySelector('h1').textContent]"""


def undated(sentence):
    """Only a live view can say how long ago something was."""
    return sentence.replace(" ago", " before the range's end")


cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001)
Load([8001], ["/pay"], 60, 200, threads=16)
time.sleep(3)
page = open_page()
dice, views = random.Random(1), {}
for quarter in range(600):
    sleep = dice.lognormvariate(-5.5, 0.7) + 0.1 * (200 <= quarter < 240)
    write("set-8001", json.dumps({"*": {"sleep": 0.004 if CONTROL else sleep}}))
    time.sleep(0.25)
    views.update([view] if (view := page.script(READ)) else [])
rises = sum("rose" in sentence for sentence in views.values())
need(len(views) > 50 and (CONTROL or 10 < rises < len(views)), f"{rises} of {len(views)} rose")
time.sleep(3)
changed = 0
for address, sentence in views.items():
    question = [field for field in urllib.parse.parse_qsl(address) if field[0] != "span"]
    linked = cluster.json(0, "why?" + urllib.parse.urlencode(question))["verdict"]
    if undated(linked) != undated(sentence):
        changed += 1
        log(sentence, "|", linked)
verdict(not changed, f"{changed} of {len(views)} permalinks have another verdict")
