"""Faults against real processes under load. See docs/lab.md."""
