"""The answers that take short cuts, against the plain lists of windows and requests at the end."""

from collections.abc import Iterator

from lab.witness.history import Entry, at, digest, lacks_supplement, last_of, of_kind


def short_cuts_agree(history: list[Entry]) -> Iterator[str]:
    """Heat maps come from rolled-up heads; `slowest` and `show` read only some of the graphs."""
    if history[0]["expires"]:
        return
    for windows, requests in zip(last_of(history, "windows")[:1], last_of(history, "requests")):
        yield from _heat_maps(history, windows["answer"])
        yield from _slowest(history, list(zip(_starts(windows), requests["answer"])))
        yield from _blame(history, list(zip(_starts(windows), requests["answer"])))
        yield from _shown(history, {row["id"]: row for row in requests["answer"]})


def lists_agree(history: list[Entry]) -> Iterator[str]:
    """A final list is the same bytes, whoever serves each page and however slowly it is read."""
    for windows, plain in zip(last_of(history, "windows")[:1], last_of(history, "requests")):
        rows = list(zip(_starts(windows), plain["answer"], plain["checksums"]))
        for entry in of_kind(history, "list"):
            begin, end = entry["period"]
            lines = [
                checksum
                for start, row, checksum in rows
                if begin <= start < end and row["latency"] >= entry["slower_than"]
            ]
            expected = {"lines": len(lines), "digest": digest(lines), "error": ""}
            if entry["answer"] != expected:
                yield f"{at(entry)} is {entry['answer']}, and the plain list {expected}"


def _starts(windows: Entry) -> list[int]:
    """Of each request's window, since requests are listed by window."""
    return [row["start_ns"] for row in windows["answer"] for _ in range(row["requests"])]


def _heat_maps(history: list[Entry], windows: list[Entry]) -> Iterator[str]:
    for entry in of_kind(history, "heatmap"):
        chart = entry["answer"]
        columns = {column["start_ns"]: column for column in chart["columns"]}
        step = chart["step_ns"]
        expected = dict.fromkeys(columns, 0)
        for row in windows:
            if chart["from_ns"] <= row["start_ns"] < chart["to_ns"]:
                start = row["start_ns"] // step * step
                expected[start] = expected.get(start, 0) + row["requests"]
        for start, count in expected.items():
            sealed = min(start + step, chart["to_ns"]) <= (chart["final_before_ns"] or 0)
            column = columns.get(start, {"final": sealed, "requests": 0, "cells": 0})
            if column["final"] and not column["requests"] == column["cells"] == count:
                yield f"{at(entry)} has {column} at {start}, where the windows have {count}"


def _slowest(history: list[Entry], requests: list[tuple[int, Entry]]) -> Iterator[str]:
    """They are asked only about what the same stitcher has called final."""
    ranked = sorted(requests, key=lambda pair: -int(pair[1]["latency"]))
    for entry in of_kind(history, "slowest"):
        begin, end = entry["ranges"][0]
        within = [row for start, row in ranked if begin <= start < end]
        got = entry["answer"]
        latencies = [row["latency"] for row in within[: entry["parameters"]["slowest"]]]
        if [row["latency"] for row in got] != latencies or any(row not in within for row in got):
            yield f"{at(entry)} has {[row['latency'] for row in got]}, and the list {latencies}"


def _blame(history: list[Entry], requests: list[tuple[int, Entry]]) -> Iterator[str]:
    for entry in of_kind(history, "blame"):
        begin, end = entry["ranges"][0]
        latency = sum(row["latency"] for start, row in requests if begin <= start < end)
        if entry["answer"]["ns"] != latency:
            yield f"{at(entry)} adds up to {entry['answer']['ns']} ns, and the list to {latency}"


def _shown(history: list[Entry], requests: dict[str, Entry]) -> Iterator[str]:
    """Only requests that the same stitcher has listed as final are asked for.

    One that goes on in a supplement is shown as with `late`. It may be shown as stored until a
    retired host's has come, or with a note that the supplement is out of reach.
    """
    whole = {row["id"]: row for one in last_of(history, "with_late")[:1] for row in one["answer"]}
    retired = any(entry["state"] in ("retired", "silent") for entry in of_kind(history, "ended"))
    hashes: dict[str, str] = {}
    for entry in of_kind(history, "show"):
        shown = entry["answer"]
        listed = requests.get(entry["parameters"]["id"], {})
        may_lack = (retired or lacks_supplement(entry)) and not entry["last"]
        if listed and not (may_lack and shown["shape"] == listed["shape"]):
            listed = whole.get(shown["id"], {})
        if any(shown[key] != listed.get(key) for key in shown.keys() - {"hash", "path"}):
            yield f"{at(entry)} has {shown}, and the list {listed}"
        if shown["path"] != shown["latency"]:
            yield f"{at(entry)} has a path of {shown['path']} ns in {shown['latency']}"
        if hashes.setdefault(shown["id"] + shown["shape"], shown["hash"]) != shown["hash"]:
            yield f"{at(entry)} has other details of {shown['id']} than before"
    for entry in of_kind(history, "refusal"):
        if entry["question"] == "show" and entry["status"] == 404:
            yield f"{at(entry)} does not know {entry['parameters']['id']}"
