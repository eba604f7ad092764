"""The load fills each stitcher's CPU quota to 70%. Then one of four is killed."""

from tests.live.support.busy import ride_out

ride_out(0.7, lost=[1])
