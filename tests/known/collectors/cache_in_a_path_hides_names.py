"""A service is installed in a folder named tile-cache, and runs as its files' owner.

It writes no file and generates no code, so its functions must keep their names, as in 0.6.0.

CONTROL=1: the folder is named tile-store.
"""

import os
import re
import sys
import time

from tests.live.support.named import Recorded
from tests.live.support.script import CONTROL, need, verdict, write

folder = "tile-store" if CONTROL else "tile-cache"
os.mkdir(folder)
script = write(
    f"{folder}/app.py",
    r"""import socket
def render_buzzard():
    for _ in range(1500000): pass
server = socket.create_server(("127.0.0.1", 8001))
while True:
    client, _ = server.accept()
    client.recv(4000)
    render_buzzard()
    client.send(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
    client.close()
""",
)
time.sleep(0.1)
tiles = Recorded(sys.executable, script)
tiles.get("/", 60)
names = set(re.findall(r"render_[^; ]*", tiles.stacks()))
need(names, "no frames were read")
verdict(names == {"render_buzzard"}, f"the function left the host as {names}")
