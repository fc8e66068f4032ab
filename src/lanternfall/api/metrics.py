"""What `/metrics` shows. Where vLLM has a name for something, that name is used, so its dashboards work."""

from prometheus_client import REGISTRY, CollectorRegistry, Counter, Gauge, Histogram, generate_latest

_SECONDS = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 20, 40, 80, 160, 640)


class Metrics:
    def __init__(self, model: str) -> None:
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
        labels = ["model_name", "finished_reason"]
        self._completed = Counter("vllm:request_success", "Completed requests", labels, registry=registry)
        self._stopped = Counter("lanternfall_unfinished", "Failed or cancelled", labels, registry=registry)
        self._responses = Counter("lanternfall_http_responses", "By status", ["status"], registry=registry)
        self._model = model

    def count_ending(self, completed: bool, reason: str) -> None:
        (self._completed if completed else self._stopped).labels(self._model, reason).inc()

    def count_response(self, status: int) -> None:
        self._responses.labels(status).inc()

    def render(self) -> bytes:
        return generate_latest(REGISTRY) + generate_latest(self._registry)
