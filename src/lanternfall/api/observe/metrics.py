"""What the API server shows at `/metrics`. Where vLLM has a name for something, that name is used.

The instruments are plain numbers, and become Prometheus's only at a scrape. prometheus_client's own take a lock
and look up labels at each use, which a single thread does not need and which was over 2% of a scheduler's CPU.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from itertools import accumulate
from typing import Any, get_args

from prometheus_client import REGISTRY, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from lanternfall.protocol.placement import Transport

_SECONDS = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 20.0, 40.0, 80.0, 160.0, 640.0)
# Decode batches are packed up to the TPOT SLO, so TPOT needs narrow buckets to show a drift past it.
_TOKEN_SECONDS = (0.005, 0.01, 0.015, 0.02, 0.025, 0.03, 0.035, 0.04, 0.045, 0.05, 0.055, 0.06, 0.075, 0.1)
_TOKEN_SECONDS_BEYOND = (0.15, 0.25, 0.5, 1.0, 2.5, 10.0)

# Each table gives an attribute of `Metrics`, its series' name, and what it means.
_COUNTERS = (
    ("prompt_tokens", "vllm:prompt_tokens", "Prompt tokens of accepted requests"),
    ("cache_queries", "vllm:prefix_cache_queries", "Prompt tokens of requests whose hit is known"),
    ("cache_hits", "vllm:prefix_cache_hits", "Prompt tokens found in the prefix cache"),
    ("host_queries", "lanternfall_host_cache_queries", "Prompt tokens of requests whose hit's tier is known"),
    ("host_hits", "lanternfall_host_cache_hits", "Prompt tokens that pods loaded from host memory"),
    ("generation_tokens", "vllm:generation_tokens", "Tokens delivered by pods"),
    ("deliveries", "lanternfall_deliveries", "Batches of tokens handed to a stream"),
    ("resumes", "lanternfall_resumes", "Streams resumed here"),
    (
        "dropped_records",
        "lanternfall_request_log_dropped_records",
        "Facts that no recorder and no store took",
    ),
    ("dropped_lines", "lanternfall_request_lines_dropped", "Request log lines dropped by the rate limit"),
    ("exported_traces", "lanternfall_traces_exported", "Traces that the collector accepted"),
    ("lost_traces", "lanternfall_traces_lost", "Traces in an export that failed"),
    ("skipped_traces", "lanternfall_traces_skipped", "Sampled traces dropped by the rate limit"),
)
_GAUGES = (
    ("running", "vllm:num_requests_running", "Accepted requests that have not ended"),
    ("waiting", "vllm:num_requests_waiting", "Requests that wait for admission"),
    ("connections", "lanternfall_http_connections", "Open client connections"),
    ("wal_bytes", "lanternfall_request_log_wal_bytes", "Bytes in its recorder that are not yet in the store"),
    (
        "unlogged_records",
        "lanternfall_request_log_unlogged_records",
        "Facts that have been unsaved for over 2 s",
    ),
    ("store_writable", "lanternfall_store_writable", "1 while it reaches a store that takes writes"),
)
_HISTOGRAMS = (
    ("queue_s", "vllm:request_queue_time_seconds", "Time from arrival to acceptance"),
    ("first_token_s", "vllm:time_to_first_token_seconds", "TTFT, from arrival"),
    ("token_s", "vllm:request_time_per_output_token_seconds", "Each reply's mean TPOT"),
    ("whole_s", "vllm:e2e_request_latency_seconds", "Time from arrival to completion"),
    # The same three, under OpenTelemetry's names.
    ("first_token_s", "gen_ai_server_time_to_first_token_seconds", "TTFT, from arrival"),
    ("token_s", "gen_ai_server_time_per_output_token_seconds", "Each reply's mean TPOT"),
    ("whole_s", "gen_ai_server_request_duration_seconds", "Time from arrival to completion"),
)


class Durations:
    def __init__(self, bounds_s: tuple[float, ...] = _SECONDS) -> None:
        self.total_s = 0.0
        self._bounds_s, self._counts = bounds_s, [0] * (len(bounds_s) + 1)

    def observe(self, seconds: float) -> None:
        self.total_s += seconds
        self._counts[bisect_left(self._bounds_s, seconds)] += 1

    def buckets(self) -> dict[str, float]:
        """How many took no longer than each bound."""
        return dict(zip((*map(str, self._bounds_s), "+Inf"), accumulate(self._counts), strict=True))


class Metrics(Collector):
    # Set by whoever owns the thing measured.
    running: Callable[[], int]
    waiting: Callable[[], int]
    connections: Callable[[], int]
    wal_bytes: Callable[[], int]
    unlogged_records: Callable[[], int]
    store_writable: Callable[[], bool]
    lost_facts: Callable[[], int]

    def __init__(self, model: str) -> None:
        self.prompt_tokens = self.cache_hits = self.generation_tokens = self.deliveries = self.resumes = 0
        self.cache_queries = self.host_queries = self.host_hits = 0
        self.dropped_lines = 0
        self.exported_traces = self.lost_traces = self.skipped_traces = 0
        self.queue_s, self.first_token_s, self.whole_s = (Durations() for _ in range(3))
        self.token_s = Durations(_TOKEN_SECONDS + _TOKEN_SECONDS_BEYOND)
        self.transports = defaultdict[str, int](int, dict.fromkeys(get_args(Transport), 0))
        self._model = model
        # An alert on an increase cannot see the first one unless the series began at 0.
        self._completed = defaultdict(int, stop=0, length=0)
        self._unfinished = defaultdict(
            int, deadline_exceeded=0, resume_mismatch=0, engine_error=0, internal_error=0
        )
        self._responses = defaultdict(int, dict.fromkeys((200, 429, 500, 503), 0))

    @property
    def dropped_records(self) -> int:
        return self.lost_facts()

    def count_ending(self, completed: bool, reason: str) -> None:
        (self._completed if completed else self._unfinished)[reason] += 1

    def count_response(self, status: int) -> None:
        self._responses[status] += 1

    def endings(self) -> tuple[int, int]:
        """How many accepted requests have completed, and how many have not."""
        return sum(self._completed.values()), sum(self._unfinished.values())

    def render(self) -> bytes:
        return generate_latest(REGISTRY) + generate_latest(self)

    def collect(self) -> Iterator[Metric]:
        model = [self._model]
        for attribute, name, meaning in _COUNTERS:
            count = CounterMetricFamily(name, meaning, labels=["model_name"])
            count.add_metric(model, getattr(self, attribute))
            yield count
        for attribute, name, meaning in _GAUGES:
            gauge = GaugeMetricFamily(name, meaning, labels=["model_name"])
            gauge.add_metric(model, getattr(self, attribute)())
            yield gauge
        for attribute, name, meaning in _HISTOGRAMS:
            label = "gen_ai_request_model" if name.startswith("gen_ai") else "model_name"
            histogram, durations = (
                HistogramMetricFamily(name, meaning, labels=[label]),
                getattr(self, attribute),
            )
            histogram.add_metric(model, list(durations.buckets().items()), durations.total_s)
            yield histogram
        yield self._labelled_counter(
            "vllm:request_success", "Completed requests", "finished_reason", self._completed
        )
        yield self._labelled_counter(
            "lanternfall_unfinished",
            "Accepted requests that failed or were cancelled",
            "finished_reason",
            self._unfinished,
        )
        yield self._labelled_counter(
            "lanternfall_http_responses", "HTTP responses", "status", self._responses
        )
        yield self._labelled_counter(
            "lanternfall_plans", "Accepted requests, by KV transport", "transport", self.transports
        )

    def _labelled_counter(self, name: str, meaning: str, label: str, counts: Mapping[Any, int]) -> Metric:
        family = CounterMetricFamily(name, meaning, labels=["model_name", label])
        for key, count in counts.items():
            family.add_metric([self._model, str(key)], count)
        return family
