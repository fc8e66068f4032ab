"""The Prometheus metrics of a node's settlers."""

from collections.abc import Callable, Iterator
from typing import get_args

from prometheus_client.core import CounterMetricFamily, Metric
from prometheus_client.registry import Collector

from lanternfall.records.outcome import Status
from lanternfall.records.settling import Report
from lanternfall.runtime.telemetry import counter, gauge_by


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
        yield counter("verdicts_waived", "Those that were not billed.", report.waived)
        meaning = "Facts that were not billed, since the records of their time had been dropped."
        yield counter("settler_expired_facts", meaning, report.expired_facts)
        meaning = "Requests whose completions reached the log after they had been settled as unfinished."
        yield counter("settler_contradicted_verdicts", meaning, report.contradicted)
        marks_s = {each.partition: each.marks_ms / 1000 for each in report.settlers}
        lags_s = {each.partition: each.marks_lag_ms / 1000 for each in report.settlers}
        pending = {each.partition: each.pending_requests for each in report.settlers}
        for name, meaning, values in (
            ("checkpoint_age_seconds", "Since the settler last saved its usage totals.", report.ages_s),
            ("marks_timestamp_seconds", "The fleet's time in the newest mark that it has read.", marks_s),
            ("marks_lag_seconds", "How far the slowest trio of recorders is behind that.", lags_s),
            ("pending_requests", "Requests in its memory that await a verdict.", pending),
        ):
            yield gauge_by("partition", f"settler_{name}", meaning, values)
