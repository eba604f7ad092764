"""Marks a test that shows a bug which is still open. README.md lists those bugs."""

import pytest


class Broken(AssertionError):
    """The product did not do what it should. Any other error is a fault of the test."""


def expect(holds, figure):
    """Asserts what the product should do."""
    if not holds:
        raise Broken(figure)


def known_bug(reason, *, certain=False):
    """Lets a test fail at `expect`, and nowhere else.

    If the bug is `certain` to show in every run, the test fails once it is mended, so that the
    mark has to go.
    """
    return pytest.mark.xfail(reason=reason, raises=Broken, strict=certain)
