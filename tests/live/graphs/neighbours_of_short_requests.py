"""As two_neighbours, with a quarter of the work, and every request that waited at all is judged.

CONTROL=1: they are traced.
"""

import os
import runpy

os.environ["WORK"] = "0.005"
runpy.run_module("tests.live.graphs.two_neighbours", {"LEAST_WAIT": 0})
