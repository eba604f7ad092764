"""As pause_drops_statuses, but each request must be `failed`, or a loss must be counted."""

import runpy

runpy.run_module("tests.live.collectors.pause_drops_statuses")
