"""Faults against real processes under load. See docs/faults.md."""
