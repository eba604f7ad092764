"""Marks a test that shows a bug which is still open. README.md lists those bugs."""

import pytest

TRIES = 5  # For a bug that shows only if real servers are scheduled in a certain way.


class Broken(AssertionError):
    """The product did not do what it should. Any other error is a fault of the test."""


def expect(holds, figure):
    """Asserts what the product should do."""
    if not holds:
        raise Broken(figure)


def known_bug(reason):
    """The test must fail at `expect`, and nowhere else. So the mark has to go with the bug."""
    return pytest.mark.xfail(reason=reason, raises=Broken, strict=True)
