"""While a producer retries Kafka's errors, its requests wait for Kafka, and not for a lock."""

from tests.live.support.kafka import api, why_in_outage
from tests.live.support.script import verdict
from tests.live.support.verdicts import run

__all__ = ["api"]


def main(case):
    answer = why_in_outage(case)
    verdict(answer["causes"][0]["tier"] == "kafka", answer["verdict"])


run(main)
