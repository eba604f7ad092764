"""The load fills each stitcher's CPU quota three times over. Then one of two zones is lost."""

from tests.live.support.busy import ride_out

ride_out(3, lost=[1, 3])
