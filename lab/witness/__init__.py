"""Records what clients see of a cluster under faults, and checks that against the promises."""
