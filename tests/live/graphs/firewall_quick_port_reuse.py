"""As firewall_port_reuse, but so few ports are free that each is used again within 0.3 s."""

import runpy
from pathlib import Path

Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("40000 40299")  # Of this namespace.
runpy.run_module(
    "tests.live.graphs.firewall_port_reuse", {"MAY_BE_WRONG": globals().get("MAY_BE_WRONG", 0.05)}
)
