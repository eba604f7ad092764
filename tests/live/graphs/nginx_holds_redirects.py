"""As nginx_connects, but each first answer has X-Accel-Redirect, and so leads to a second call."""

import runpy

runpy.run_module("tests.live.graphs.nginx_connects", {"REDIRECT": True})
