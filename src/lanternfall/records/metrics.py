"""The Prometheus metrics of a node's settlers."""

import asyncio
from collections.abc import Iterator
from typing import get_args

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lanternfall.records.outcome import Status
from lanternfall.records.settling import Progress


class SettlerMetrics(Collector):
    def __init__(self, progress: Progress) -> None:
        self._progress = progress

    def collect(self) -> Iterator[Metric]:
        progress = self._progress
        verdicts = CounterMetricFamily(
            "lanternfall_verdicts",
            "Requests that this node added to the usage totals.",
            labels=["status", "in_doubt"],
        )
        for status in get_args(Status):
            for is_in_doubt in (False, True):
                verdicts.add_metric(
                    [status, str(is_in_doubt).lower()], progress.verdicts[status, is_in_doubt]
                )
        yield verdicts
        yield CounterMetricFamily(
            "lanternfall_verdicts_waived", "Those that were not billed.", progress.waived
        )
        yield CounterMetricFamily(
            "lanternfall_settler_expired_facts",
            "Facts that were not billed, since the records of their time had been dropped.",
            progress.expired_facts,
        )
        yield CounterMetricFamily(
            "lanternfall_settler_contradicted_verdicts",
            "Requests whose completions reached the log after they had been settled as unfinished.",
            progress.contradicted,
        )
        settlers = progress.settlers.items()
        yield _by_partition(
            "checkpoint_age_seconds",
            "Since the settler last saved its usage totals.",
            {number: asyncio.get_running_loop().time() - at_s for number, at_s in progress.saved_s.items()},
        )
        yield _by_partition(
            "marks_timestamp_seconds",
            "The fleet's time in the newest mark that it has read.",
            {number: settler.now_ms / 1000 for number, settler in settlers},
        )
        yield _by_partition(
            "marks_lag_seconds",
            "How far the slowest trio of recorders is behind that.",
            {number: settler.marks_lag_ms / 1000 for number, settler in settlers},
        )
        yield _by_partition(
            "pending_requests",
            "Requests in its memory that await a verdict.",
            {number: settler.pending_requests for number, settler in settlers},
        )


def _by_partition(name: str, meaning: str, values: dict[int, float]) -> Metric:
    gauge = GaugeMetricFamily(f"lanternfall_settler_{name}", meaning, labels=["partition"])
    for partition, value in values.items():
        gauge.add_metric([str(partition)], value)
    return gauge
