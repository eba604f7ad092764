"""nginx mirrors each request to a server that turns slow, which holds up the connection's next one.

CONTROL=1: the real back end turns slow in its place.
"""

import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import incident
from tests.live.support.verdicts import run, says

SERVERS = """upstream app { server 127.0.0.1:24001; keepalive 32; }
upstream shadow { server 127.0.0.1:24002; keepalive 32; }
server {
  listen 127.0.0.1:24000;
  location / { mirror /copy; proxy_pass http://app; }
  location = /copy { internal; proxy_pass http://shadow; }
}"""


def app(path):
    time.sleep(0.1 if CONTROL and incident() else 0.005)


def shadow(path):
    time.sleep(0.1 if not CONTROL and incident() else 0.002)


def main(case):
    case.service("app-1", 24001, app)
    case.service("shadow-1", 24002, shadow)
    case.nginx("edge-1", 24000, SERVERS)
    case.drive(24000, lambda t: {"/": 60})
    slow = "app-1" if CONTROL else "shadow-1"
    case.judge(f"{slow} sleeps", right=lambda cause: says(cause, slow))


run(main)
