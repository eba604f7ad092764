"""While a host is late, an untraced client's requests from its address must count as from outside.

CONTROL=1: no traced host calls that server.
"""

import runpy

runpy.run_module("tests.live.readers.shared_address_hidden", {"ORIGIN": "outside"})
