"""Measures what tracing costs, beside `perf record` in the same run."""
