"""Scenarios on real servers, recorded from the kernel and graded against their own logs."""
