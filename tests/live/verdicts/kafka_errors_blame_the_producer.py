"""Errors that a producer retries must begin in Kafka."""

from tests.live.support.kafka import api, why_in_outage
from tests.live.support.script import verdict
from tests.live.support.verdicts import run

__all__ = ["api"]


def main(case):
    answer = why_in_outage(case)
    verdict((answer["failures"] or {}).get("tier") == "kafka", answer["verdict"])


run(main)
