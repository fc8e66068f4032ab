"""What `/metrics` shows. Where vLLM has a name for something, that name is used, so its dashboards work."""

from collections.abc import Iterator
from typing import get_args

from prometheus_client import (
    REGISTRY,
    CollectorRegistry,
    Counter,
    Gauge,
    Histogram,
    disable_created_metrics,
    generate_latest,
)
from prometheus_client.core import CounterMetricFamily, Metric
from prometheus_client.registry import Collector
from prometheus_client.samples import Sample

from lanternfall.model.request import Transport

_SECONDS = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 20, 40, 80, 160, 640)
# OpenTelemetry's names for three of vLLM's histograms. They are copied at a scrape, not observed twice.
_ALSO_KNOWN_AS = {
    "vllm:time_to_first_token_seconds": "gen_ai_server_time_to_first_token_seconds",
    "vllm:request_time_per_output_token_seconds": "gen_ai_server_time_per_output_token_seconds",
    "vllm:e2e_request_latency_seconds": "gen_ai_server_request_duration_seconds",
}
# An alert on an increase cannot see the first one unless the series began at 0.
_WATCHED_STATUSES = (200, 429, 500, 503)
_WATCHED_FAILURES = ("deadline_exceeded", "resume_mismatch")


class Metrics(Collector):
    def __init__(self, model: str) -> None:
        disable_created_metrics()  # type: ignore[no-untyped-call]
        registry = self._registry = CollectorRegistry()

        def count(name: str, meaning: str) -> Counter:
            return Counter(name, meaning, ["model_name"], registry=registry).labels(model)

        def level(name: str, meaning: str) -> Gauge:
            return Gauge(name, meaning, ["model_name"], registry=registry).labels(model)

        def seconds(name: str, meaning: str) -> Histogram:
            return Histogram(name, meaning, ["model_name"], registry=registry, buckets=_SECONDS).labels(model)

        self.running = level("vllm:num_requests_running", "Accepted requests that have not ended")
        self.waiting = level("vllm:num_requests_waiting", "Requests that wait for admission")
        self.prompt_tokens = count("vllm:prompt_tokens", "Prompt tokens of accepted requests")
        self.generation_tokens = count("vllm:generation_tokens", "Tokens delivered by pods")
        self.cache_queries = count("vllm:prefix_cache_queries", "Prompt tokens looked for in the cache")
        self.cache_hits = count("vllm:prefix_cache_hits", "Prompt tokens that pods really had")
        self.queue_s = seconds("vllm:request_queue_time_seconds", "From arrival to acceptance")
        self.first_token_s = seconds("vllm:time_to_first_token_seconds", "From arrival to the first token")
        self.token_s = seconds("vllm:request_time_per_output_token_seconds", "Each reply's mean, after that")
        self.whole_s = seconds("vllm:e2e_request_latency_seconds", "From arrival to completion")
        self.deliveries = count("lanternfall_deliveries", "Batches of tokens handed to a stream")
        self.resumes = count("lanternfall_resumes", "Streams resumed here")
        self.connections = level("lanternfall_http_connections", "Open client connections")
        self.spooled_bytes = level("lanternfall_ledger_spooled_bytes", "Records not yet in the store")
        self.dropped_records = count("lanternfall_ledger_dropped_records", "Neither disk nor store took them")
        self.dropped_lines = count("lanternfall_request_lines_dropped", "Over the request log's rate")
        self.exported_traces = count("lanternfall_traces_exported", "Taken by the collector")
        self.lost_traces = count("lanternfall_traces_lost", "In a post that failed")
        self.skipped_traces = count("lanternfall_traces_skipped", "Sampled, but over the rate")
        self.transports: dict[Transport, int] = dict.fromkeys(get_args(Transport), 0)
        labels = ["model_name", "finished_reason"]
        self._completed = Counter("vllm:request_success", "Completed requests", labels, registry=registry)
        self._stopped = Counter("lanternfall_unfinished", "Failed or cancelled", labels, registry=registry)
        self._responses = Counter("lanternfall_http_responses", "By status", ["status"], registry=registry)
        self._model = model
        for status in _WATCHED_STATUSES:
            self._responses.labels(status)
        for reason in _WATCHED_FAILURES:
            self._stopped.labels(model, reason)

    def count_ending(self, completed: bool, reason: str) -> None:
        (self._completed if completed else self._stopped).labels(self._model, reason).inc()

    def count_response(self, status: int) -> None:
        self._responses.labels(status).inc()

    def endings(self) -> tuple[float, float]:
        """How many accepted requests have completed, and how many have not."""
        completed, stopped = (_samples(counter, "_total") for counter in (self._completed, self._stopped))
        return sum(sample.value for sample in completed), sum(sample.value for sample in stopped)

    def first_token_buckets(self) -> dict[str, float]:
        return {sample.labels["le"]: sample.value for sample in _samples(self.first_token_s, "_bucket")}

    def collect(self) -> Iterator[Metric]:
        for metric in self._registry.collect():
            yield metric
            if name := _ALSO_KNOWN_AS.get(metric.name):
                yield _for_open_telemetry(metric, name)
        plans = CounterMetricFamily("lanternfall_plans", "Of accepted requests", labels=["transport"])
        for transport, count in self.transports.items():
            plans.add_metric([transport], count)
        yield plans

    def render(self) -> bytes:
        return generate_latest(REGISTRY) + generate_latest(self)


def _for_open_telemetry(metric: Metric, name: str) -> Metric:
    copy = Metric(name, metric.documentation, metric.type)
    for sample in metric.samples:
        labels = {"gen_ai_request_model" if k == "model_name" else k: v for k, v in sample.labels.items()}
        copy.add_sample(sample.name.replace(metric.name, name), labels, sample.value)
    return copy


def _samples(metric: Counter | Histogram, suffix: str) -> list[Sample]:
    return [
        sample for family in metric.collect() for sample in family.samples if sample.name.endswith(suffix)
    ]
