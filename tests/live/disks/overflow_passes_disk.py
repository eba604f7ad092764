"""Hops wait on a stitcher of 64 MB with a --disk of 100 MB, and need more than both.

It must keep to both, run on, say why it waits, and have lost nothing when it is given more.
"""

from tests.live.support.crowded import outgrow
from tests.live.support.script import verdict

seen = outgrow(disk_mb=100)
verdict(seen.disk <= 100 << 20 and seen.recovered, seen)
