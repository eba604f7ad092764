"""As tcp_proxy_connects_first, but the proxy sends a PROXY header before the request."""

import runpy

runpy.run_module("tests.live.graphs.tcp_proxy_connects_first", {"HEADER": True})
