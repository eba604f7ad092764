"""Starts, harms and asks real processes, for every test and experiment."""
