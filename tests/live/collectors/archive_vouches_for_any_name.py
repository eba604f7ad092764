"""A zipapp makes a function for a customer, and gives it its own file's name.

CONTROL=1: the same Python program runs from a folder.
"""

import os
import re
import sys
import time
import zipapp

from tests.live.support.named import Recorded
from tests.live.support.script import CONTROL, need, verdict, write

os.mkdir("shop")
write(
    "shop/__main__.py",
    r"""import socket
server = socket.create_server(("127.0.0.1", 8001))
while True:
    client, _ = server.accept()
    name, scope = client.recv(4000).split(b"=")[1].split()[0].decode(), {}
    text = f"def price_{name}():\n for _ in range(1500000): pass"
    exec(compile(text, __file__, "exec"), scope)
    scope["price_" + name]()
    client.send(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
    client.close()
""",
)
zipapp.create_archive("shop", "shop.pyz")
time.sleep(0.1)
shop = Recorded(sys.executable, "shop" if CONTROL else "shop.pyz")
shop.get("/?customer=marguerite", 60)
names = set(re.findall(r"price_[^; ]*", shop.stacks()))
need(names, "no frames were read")
verdict("price_marguerite" not in names, f"the generated function left the host as {names}")
