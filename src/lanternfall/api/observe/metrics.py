"""What the API server shows at `/metrics`. Where vLLM has a name for something, that name is used.

The instruments are plain numbers, and become Prometheus's only at a scrape. prometheus_client's own take a lock
and look up labels at each use, which a single thread does not need and which was over 2% of a scheduler's CPU.
The text is written here too: the library makes an object of each line, which stopped a scheduler of 200 models
for 0.3 s.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cache
from itertools import accumulate
from operator import add
from typing import Any, get_args

from prometheus_client import REGISTRY, generate_latest

from lanternfall.protocol.placement import Transport

_SECONDS = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 20.0, 40.0, 80.0, 160.0, 640.0)
# Decode batches are packed up to the TPOT SLO, so TPOT needs narrow buckets to show a drift past it.
_TOKEN_SECONDS = (0.005, 0.01, 0.015, 0.02, 0.025, 0.03, 0.035, 0.04, 0.045, 0.05, 0.055, 0.06, 0.075, 0.1)
_TOKEN_SECONDS_BEYOND = (0.15, 0.25, 0.5, 1.0, 2.5, 10.0)

# Each table gives an attribute of `ModelMetrics` or of `Metrics`, its series' name, and what it means.
_MODEL_COUNTERS = (
    ("prompt_tokens", "vllm:prompt_tokens", "Prompt tokens of accepted requests"),
    ("cache_queries", "vllm:prefix_cache_queries", "Prompt tokens of requests whose hit is known"),
    ("cache_hits", "vllm:prefix_cache_hits", "Prompt tokens found in the prefix cache"),
    ("host_queries", "lanternfall_host_cache_queries", "Prompt tokens of requests whose hit's tier is known"),
    ("host_hits", "lanternfall_host_cache_hits", "Prompt tokens that pods loaded from host memory"),
    ("generation_tokens", "vllm:generation_tokens", "Tokens delivered by pods"),
)
_COUNTERS = (
    ("deliveries", "lanternfall_deliveries", "Batches of tokens handed to a stream"),
    ("resumes", "lanternfall_resumes", "Streams resumed here"),
    ("dropped_lines", "lanternfall_request_lines_dropped", "Request log lines dropped by the rate limit"),
    ("exported_traces", "lanternfall_traces_exported", "Traces that the collector accepted"),
    ("lost_traces", "lanternfall_traces_lost", "Traces in an export that failed"),
    ("skipped_traces", "lanternfall_traces_skipped", "Sampled traces dropped by the rate limit"),
)
_MODEL_GAUGES = (
    ("running", "vllm:num_requests_running", "Accepted requests that have not ended"),
    ("waiting", "vllm:num_requests_waiting", "Requests that wait for admission"),
)
_GAUGES = (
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
_LABELLED_COUNTERS = (
    ("completed", "vllm:request_success", "Completed requests", "finished_reason"),
    (
        "unfinished",
        "lanternfall_unfinished",
        "Accepted requests that failed or were cancelled",
        "finished_reason",
    ),
    ("transports", "lanternfall_plans", "Accepted requests, by KV transport", "transport"),
)


class Durations:
    def __init__(self, bounds_s: tuple[float, ...] = _SECONDS) -> None:
        self.total_s = 0.0
        self._bounds_s, self._counts = bounds_s, [0] * (len(bounds_s) + 1)

    def observe(self, seconds: float) -> None:
        self.total_s += seconds
        self._counts[bisect_left(self._bounds_s, seconds)] += 1

    def __iadd__(self, other: "Durations") -> "Durations":
        self.total_s += other.total_s
        self._counts = list(map(add, self._counts, other._counts))
        return self

    def buckets(self) -> dict[str, float]:
        """How many took no longer than each bound."""
        return dict(zip((*map(str, self._bounds_s), "+Inf"), accumulate(self._counts), strict=True))

    def lines(self, name: str, quoted_model: str) -> str:
        counts = tuple(accumulate(self._counts))
        text = _histogram_template(name, self._bounds_s) % (*counts, counts[-1], float(self.total_s))
        return text.replace("\0", quoted_model)


class ModelMetrics:
    """The figures of one model's requests, those for its adapters included."""

    def __init__(self) -> None:
        self.prompt_tokens = self.generation_tokens = 0
        self.cache_queries = self.cache_hits = self.host_queries = self.host_hits = 0
        self.running = self.waiting = 0
        self.completed_late = 0
        self.queue_s, self.first_token_s, self.whole_s = (Durations() for _ in range(3))
        self.token_s = Durations(_TOKEN_SECONDS + _TOKEN_SECONDS_BEYOND)
        # An alert on an increase cannot see the first one unless the series began at 0.
        self.transports = Counter[str](dict.fromkeys(get_args(Transport), 0))
        self.completed = Counter(stop=0, length=0)
        self.unfinished = Counter(deadline_exceeded=0, resume_mismatch=0, engine_error=0, internal_error=0)

    def count_ending(self, completed: bool, reason: str) -> None:
        (self.completed if completed else self.unfinished)[reason] += 1


class Metrics:
    # Set by whoever owns the thing measured.
    count_open_streams: Callable[[], None]  # Brings each model's gauges and tokens up to date.
    connections: Callable[[], int]
    wal_bytes: Callable[[], int]
    unlogged_records: Callable[[], int]
    store_writable: Callable[[], bool]

    def __init__(self, models: Sequence[str]) -> None:
        self.deliveries = self.resumes = self.dropped_lines = 0
        self.exported_traces = self.lost_traces = self.skipped_traces = 0
        self.of_model: dict[
            str, ModelMetrics
        ] = {}  # A model that is removed stays, since counters cannot fall.
        self.add_models(models)
        self._label = models[0]  # The `model_name` of the series that are about the whole server.
        self._responses = Counter(dict.fromkeys((200, 429, 500, 503), 0))

    def add_models(self, names: Iterable[str]) -> None:
        self.of_model |= {name: ModelMetrics() for name in names if name not in self.of_model}

    def of_all_models(self) -> ModelMetrics:
        total = ModelMetrics()
        for model in self.of_model.values():
            for name, figure in vars(model).items():
                if isinstance(figure, Counter):
                    vars(total)[name].update(figure)  # Adding would drop the zeros.
                else:
                    vars(total)[name] += figure
        return total

    @property
    def misdirected(self) -> int:
        return self._responses[421]

    def count_response(self, status: int) -> None:
        self._responses[status] += 1

    def render(self, shown_as: Callable[[str], str] = str) -> bytes:
        return generate_latest(REGISTRY) + "".join(self._lines(shown_as)).encode()

    def _lines(self, shown_as: Callable[[str], str]) -> Iterator[str]:
        self.count_open_streams()
        models = [(_quoted(shown_as(name)), each) for name, each in self.of_model.items()]
        own = _quoted(shown_as(self._label))

        def of_models(attribute: str) -> list[tuple[str, Any]]:
            return [(model, getattr(each, attribute)) for model, each in models]

        for attribute, name, meaning in _MODEL_COUNTERS:
            yield _family("counter", name, meaning, of_models(attribute))
        for attribute, name, meaning in _COUNTERS:
            yield _family("counter", name, meaning, [(own, getattr(self, attribute))])
        for attribute, name, meaning in _MODEL_GAUGES:
            yield _family("gauge", name, meaning, of_models(attribute))
        for attribute, name, meaning in _GAUGES:
            yield _family("gauge", name, meaning, [(own, getattr(self, attribute)())])
        for attribute, name, meaning in _HISTOGRAMS:
            yield _heading("histogram", name, meaning)
            yield from (durations.lines(name, model) for model, durations in of_models(attribute))
        for attribute, name, meaning, label in _LABELLED_COUNTERS:
            yield _labelled_counter(name, meaning, label, of_models(attribute))
        yield _labelled_counter(
            "lanternfall_http_responses", "HTTP responses", "status", [(own, self._responses)]
        )


def _quoted(value: str) -> str:
    return '"' + value.replace("\\", r"\\").replace("\n", r"\n").replace('"', r"\"") + '"'


def _heading(kind: str, name: str, meaning: str) -> str:
    return f"# HELP {name} {meaning}\n# TYPE {name} {kind}\n"


def _family(kind: str, name: str, meaning: str, by_model: Iterable[tuple[str, float]]) -> str:
    name += "_total" * (kind == "counter")
    lines = [f"{name}{{model_name={model}}} {float(value)}\n" for model, value in by_model]
    return _heading(kind, name, meaning) + "".join(lines)


def _labelled_counter(
    name: str, meaning: str, label: str, by_model: Iterable[tuple[str, Mapping[Any, int]]]
) -> str:
    lines = [
        _counter_template(name, label, key).replace("\0", model) + f" {count}.0\n"
        for model, counts in by_model
        for key, count in counts.items()
    ]
    return _heading("counter", f"{name}_total", meaning) + "".join(lines)


def _labels(**quoted: str) -> str:
    return ",".join([f"{name}={value}" for name, value in sorted(quoted.items())])


@cache
def _counter_template(name: str, label: str, key: object) -> str:
    return name + "_total{" + _labels(model_name="\0", **{label: _quoted(str(key))}) + "}"


@cache
def _histogram_template(name: str, bounds_s: tuple[float, ...]) -> str:
    """Takes each bucket's count, the count and the sum by `%`. The model's place is marked with a NUL."""
    model = {"gen_ai_request_model" if name.startswith("gen_ai") else "model_name": "\0"}
    buckets = [_labels(le=f'"{bound}"', **model) for bound in (*bounds_s, "+Inf")]
    lines = [f"{name}_bucket{{{labels}}} %d.0\n" for labels in buckets]
    return "".join(lines) + f"{name}_count{{{_labels(**model)}}} %d.0\n{name}_sum{{{_labels(**model)}}} %r\n"
