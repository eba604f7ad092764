"""Small middle tiers that know nothing of the tracer. See lab/suite/middle.py."""
