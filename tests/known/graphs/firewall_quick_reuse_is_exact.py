"""As firewall_quick_port_reuse, but not even a graph that is marked may be wrong."""

import runpy

runpy.run_module("tests.live.graphs.firewall_quick_port_reuse", {"MAY_BE_WRONG": 0})
