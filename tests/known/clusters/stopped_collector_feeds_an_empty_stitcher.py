"""As the script that it runs, but the collector was stopped cleanly."""

import os
import runpy

from lab.rig.programs import ROOT

os.environ["HOW"] = "clean"
runpy.run_path(str(ROOT / "tests/live/clusters/rebooted_collector_feeds_an_empty_stitcher.py"))
