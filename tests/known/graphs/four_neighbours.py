"""Four untraced processes take a server's CPU in turn, and each is blamed for its own time.

CONTROL=1: they are traced.
"""

import os
import runpy

os.environ["NEIGHBOURS"] = "north south east west"
runpy.run_module("tests.live.graphs.two_neighbours")
