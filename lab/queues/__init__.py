"""Real brokers, producers and workers, and a grader that holds jobs against their logs."""
