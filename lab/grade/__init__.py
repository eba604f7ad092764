"""Compares stitch's answers with a workload's own truth."""
