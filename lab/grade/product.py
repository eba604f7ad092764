"""Asks stitch, through its command line."""

import json
from dataclasses import dataclass

from lab.grade.truth import Json
from lab.rig.programs import STITCH, run


@dataclass(frozen=True)
class Source:
    flag: str  # --input or --cluster
    value: str

    def text(self, *command: str) -> str:
        done = run(STITCH, *command, self.flag, self.value, timeout=900)
        # An audit that does not balance fails, but still has an answer.
        if done.returncode != 0 and not (command[0] == "audit" and done.stdout):
            raise RuntimeError(f"stitch {command[0]} ended with {done.returncode}: {done.stderr}")
        return done.stdout

    def lines(self, *command: str) -> list[Json]:
        return [json.loads(line) for line in self.text(*command, "--json").splitlines()]

    def graphs(self) -> list[Json]:
        """Of every origin. A build that is compared with may be older than that flag."""
        flags = ["--origin=all"] if "--origin" in self.text("requests", "--help") else []
        return self.lines("requests", *flags)

    def one(self, *command: str) -> Json:
        answer: Json = json.loads(self.text(*command, "--json"))
        return answer


def is_from_outside(graph: Json) -> bool:
    return bool(graph.get("origin", "outside") == "outside")


def time_range(from_ns: int, to_ns: int) -> str:
    return f"{from_ns / 1e9:.3f}..{to_ns / 1e9:.3f}"
