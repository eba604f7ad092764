"""Benchmarks of a running cluster, each of which checks its answers."""
