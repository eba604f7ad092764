"""A server shuts its socket's reading side, and five bytes still arrive. All must be reported.

CONTROL=1: it does not shut it.
"""

import re
import sys

from tests.live.support.script import CONTROL, STITCH, run, verdict

APP = f"""import socket, time
listener = socket.create_server(("127.0.0.1", 8001))
client = socket.create_connection(("127.0.0.1", 8001))
server = listener.accept()[0]
if not {CONTROL}: server.shutdown(socket.SHUT_RD)
client.send(b"hello")
time.sleep(0.1)"""

run(STITCH, "record", "--output=a", "--", sys.executable, "-c", APP).check_returncode()
ends = re.findall(r"arrive .*position=(\d+)", run(STITCH, "dump", "a").stdout)
verdict(set(ends) == {"5"}, f"the arrivals end at {ends}")
