"""A script's exit codes. Python ends with 1 on an error, so that means neither."""

HELD, RIG_FAILED, BROKEN, NOT_INSTALLED = 0, 2, 3, 4
