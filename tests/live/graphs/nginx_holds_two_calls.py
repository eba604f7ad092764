"""As nginx_connects, but each request makes a call for `auth_request` first."""

import runpy

runpy.run_module("tests.live.graphs.nginx_connects", {"AUTH": True})
