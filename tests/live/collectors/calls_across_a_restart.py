"""As restart_invents, with requests that began before the new collector and go on calling."""

import os
import runpy

os.environ["CASE"] = "start"
runpy.run_module("tests.live.collectors.restart_invents")
