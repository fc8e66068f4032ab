"""The Prometheus metrics of a node's settlers."""

from collections.abc import Callable, Iterator
from typing import get_args

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lanternfall.records.outcome import Status
from lanternfall.records.settling import Report


class SettlerMetrics(Collector):
    def __init__(self, report: Callable[[], Report]) -> None:
        self._report = report

    def collect(self) -> Iterator[Metric]:
        report = self._report()
        verdicts = CounterMetricFamily(
            "lanternfall_verdicts",
            "Requests that this node added to the usage totals.",
            labels=["status", "in_doubt"],
        )
        for status in get_args(Status):
            for is_in_doubt in (False, True):
                verdicts.add_metric([status, str(is_in_doubt).lower()], report.verdicts[status, is_in_doubt])
        yield verdicts
        yield CounterMetricFamily("lanternfall_verdicts_waived", "Those that were not billed.", report.waived)
        yield CounterMetricFamily(
            "lanternfall_settler_expired_facts",
            "Facts that were not billed, since the records of their time had been dropped.",
            report.expired_facts,
        )
        yield CounterMetricFamily(
            "lanternfall_settler_contradicted_verdicts",
            "Requests whose completions reached the log after they had been settled as unfinished.",
            report.contradicted,
        )
        yield _by_partition(
            "checkpoint_age_seconds",
            "Since the settler last saved its usage totals.",
            report.ages_s,
        )
        yield _by_partition(
            "marks_timestamp_seconds",
            "The fleet's time in the newest mark that it has read.",
            {each.partition: each.marks_ms / 1000 for each in report.settlers},
        )
        yield _by_partition(
            "marks_lag_seconds",
            "How far the slowest trio of recorders is behind that.",
            {each.partition: each.marks_lag_ms / 1000 for each in report.settlers},
        )
        yield _by_partition(
            "pending_requests",
            "Requests in its memory that await a verdict.",
            {each.partition: each.pending_requests for each in report.settlers},
        )


def _by_partition(name: str, meaning: str, values: dict[int, float]) -> Metric:
    gauge = GaugeMetricFamily(f"lanternfall_settler_{name}", meaning, labels=["partition"])
    for partition, value in values.items():
        gauge.add_metric([str(partition)], value)
    return gauge
