"""Reads a vLLM server's Prometheus page."""

from collections import defaultdict
from contextlib import suppress

from prometheus_client.parser import text_string_to_metric_families
from prometheus_client.samples import Sample

from lanternfall.engine.remote.client import Stats

STARTED = "process_start_time_seconds"
READY = "http_request_duration_highr_seconds_created"  # Its HTTP server is built once the model is loaded.
EXPIRED_EXPORTS = "vllm:nixl_num_kv_expired_reqs_total"
PROMPT_TOKENS, CACHED_TOKENS = "vllm:prompt_tokens_total", "vllm:prompt_tokens_cached_total"
_CACHE_CONFIG = "vllm:cache_config_info"
_CACHE_USED = "vllm:kv_cache_usage_perc"
_MADE = "vllm:generation_tokens_total"
_PREEMPTED = "vllm:num_preemptions_total"
_RUNNING = "vllm:num_requests_running"
_WAITING = "vllm:num_requests_waiting"
_ADAPTERS = "vllm:lora_requests_info"
_HTTP_REQUESTS = "http_requests_total"
HTTP_SECONDS = "http_request_duration_seconds_sum"
# None of vLLM's usual routes takes these, so no other client sends them.
MARK_METHOD, WAVE_METHODS = "PATCH", {"cut off": "PUT", "took a claim": "DELETE"}
_DRAFTS = "vllm:spec_decode_num_drafts_total"
SLOT_METRICS = _ADAPTERS, _HTTP_REQUESTS
PROGRESS_METRICS = _MADE, _RUNNING, _WAITING
STATS_METRICS = _CACHE_CONFIG, _CACHE_USED, _DRAFTS, _PREEMPTED, *PROGRESS_METRICS
_WANTED = (
    STARTED,
    READY,
    EXPIRED_EXPORTS,
    PROMPT_TOKENS,
    CACHED_TOKENS,
    _CACHE_CONFIG,
    _CACHE_USED,
    HTTP_SECONDS,
    _DRAFTS,
    _PREEMPTED,
    *SLOT_METRICS,
    *PROGRESS_METRICS,
)


class Metrics:
    """One scrape, as it concerns one data-parallel rank. Of a page's hundreds of lines, only a few are parsed."""

    def __init__(self, page: bytes, rank: int = 0, process: str = "") -> None:
        self.process = process  # As in `Start`.
        samples: list[Sample] = []
        for line in page.decode(errors="replace").splitlines():
            if line.startswith(_WANTED):
                with suppress(ValueError):
                    for family in text_string_to_metric_families(line):
                        samples += family.samples
        # A server that has only some of a deployment's ranks labels them by their numbers in the whole.
        labels = {sample.labels["engine"] for sample in samples if "engine" in sample.labels}
        own = sorted(labels, key=lambda label: (len(label), label))[rank : rank + 1]
        self.ranks = max(len(labels), 1)
        self._server_requests = sum([each.value for each in samples if each.name in (_RUNNING, _WAITING)])
        self._samples = defaultdict[str, list[Sample]](list)
        for sample in samples:
            if sample.labels.get("engine") in (None, *own):
                self._samples[sample.name].append(sample)

    def total(self, name: str) -> float | None:
        """Returns the sum of a metric's samples, or `None` if it has none."""
        samples = self._samples[name]
        return sum([sample.value for sample in samples]) if samples else None

    @property
    def times_calls(self) -> bool:
        return bool(self._samples[HTTP_SECONDS])

    @property
    def mark(self) -> float | None:
        """How long the server took over `leave_mark`. That is timed to the nanosecond, so no two servers agree."""
        return self.seconds_on(MARK_METHOD) or None

    def seconds_on(self, method: str) -> float:
        return sum(
            [each.value for each in self._samples[HTTP_SECONDS] if each.labels.get("method") == method]
        )

    @property
    def cache_config(self) -> dict[str, str]:
        return self._samples[_CACHE_CONFIG][-1].labels if self._samples[_CACHE_CONFIG] else {}

    @property
    def adapter_slots(self) -> int:
        return max([_number(sample.labels, "max_lora") for sample in self._samples[_ADAPTERS]], default=0)

    @property
    def unloaded_adapters(self) -> int:
        def is_unload(labels: dict[str, str]) -> bool:
            folder, _, last = labels.get("handler", "").rpartition("/")
            is_route = last == "unload_lora_adapter" or folder.endswith("/adapters")
            return is_route and labels.get("status", "").startswith("2")

        return sum([int(each.value) for each in self._samples[_HTTP_REQUESTS] if is_unload(each.labels)])

    def stats(self) -> Stats:
        config = self.cache_config
        shares = [sample.value for sample in self._samples[_CACHE_USED] if 0 <= sample.value <= 1]
        block_tokens = _number(config, "num_gpu_blocks") * _number(config, "block_size")
        is_overridden = _number(config, "num_gpu_blocks_override")
        return Stats(
            capacity_tokens=_number(config, "kv_cache_size_tokens") or block_tokens or None,
            capacity_bytes=None if is_overridden else _number(config, "kv_cache_memory_bytes") or None,
            used=shares[-1] if shares else None,
            caches_prefixes=config.get("enable_prefix_caching") != "False",
            block_tokens=_number(config, "cache_hit_alignment_tokens") or _number(config, "block_size") or 1,
            sliding_window=config.get("sliding_window", ""),
            running=self.total(_RUNNING),
            waiting=self.total(_WAITING),
            made_tokens=self.total(_MADE),
            preemptions=self.total(_PREEMPTED),
            ranks=self.ranks,
            server_requests=self._server_requests,
            may_draft=self.total(_DRAFTS) is not None or self.total(_MADE) is None,
        )


def _number(labels: dict[str, str], name: str) -> int:
    return int(labels[name]) if labels.get(name, "").isdecimal() else 0
