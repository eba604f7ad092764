"""Wrong wall clocks, by libfaketime."""

from pathlib import Path


def set_clock(file: Path, seconds: float) -> None:
    """Puts the clocks that follow this file off by so much."""
    file.with_suffix(".new").write_text(f"{seconds:+}\n")
    file.with_suffix(".new").replace(file)


def follow_clock(file: Path, at_once: bool) -> dict[str, str]:
    """The variables by which a process does. To follow at once, each reading opens the file."""
    return {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(file),
        "FAKETIME_NO_CACHE" if at_once else "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
