"""Whole third-party applications, their incidents, and graders for a bare `stitch why`."""
