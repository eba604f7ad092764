"""The load fills each stitcher's CPU quota to 70%. Then one of two zones is lost."""

from tests.live.support.busy import ride_out

ride_out(0.7, lost=[1, 3])
