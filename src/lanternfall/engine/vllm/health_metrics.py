"""What a vLLM server's `/metrics` says of its KV cache. Whatever it leaves out is `None`."""

import re
from contextlib import suppress
from typing import NamedTuple

from prometheus_client.parser import text_string_to_metric_families

_WANTED = re.compile(r"^vllm:(?:cache_config_info|kv_cache_usage_perc)\b.*$", re.M)


class CacheMetrics(NamedTuple):
    capacity_tokens: int | None = None
    capacity_bytes: int | None = None  # It says so only if it was told, as the CPU build always is.
    used: float | None = None  # The share that requests hold, which leaves out what is only cached.
    caches_prefixes: bool = True


def cache_metrics(page: str) -> CacheMetrics:
    """A page has hundreds of lines, so only the two that matter are parsed."""
    config: dict[str, str] = {}
    used = None
    with suppress(ValueError):
        for family in text_string_to_metric_families("\n".join(_WANTED.findall(page))):
            for sample in family.samples:
                if sample.name == "vllm:cache_config_info":
                    config = sample.labels
                elif 0 <= sample.value <= 1:
                    used = sample.value

    def number(label: str) -> int:
        return int(config[label]) if config.get(label, "").isdecimal() else 0

    return CacheMetrics(
        number("kv_cache_size_tokens") or number("num_gpu_blocks") * number("block_size") or None,
        None if number("num_gpu_blocks_override") else number("kv_cache_memory_bytes") or None,
        used,
        config.get("enable_prefix_caching") != "False",
    )
