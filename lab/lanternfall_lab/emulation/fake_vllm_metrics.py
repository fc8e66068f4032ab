"""The Prometheus page of the stand-in for vLLM."""

import time
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from lanternfall_lab.emulation.fake_vllm import FakeVllm


def metrics_of(engine: "FakeVllm") -> str:
    config = f'num_gpu_blocks="{engine.capacity_blocks}",enable_prefix_caching="{engine.caches_prefixes}"'
    config += f',sliding_window="{engine.sliding_window}",cache_hit_alignment_tokens="{engine.block_tokens}"'
    config += ',mamba_cache_mode="align"' * engine.is_hybrid
    made_tokens = engine.made_tokens + engine.scored_tokens
    lines = (
        f"process_start_time_seconds {engine.started_s}" if engine.started_s else "",
        f"http_request_duration_highr_seconds_created {engine.ready_s}" if engine.ready_s else "",
        f"vllm:cache_config_info{{{engine.cache_config},{config}}} 1.0" * (not engine.has_rust_frontend),
        f"vllm:kv_cache_usage_perc {engine.used}",
        f'vllm:generation_tokens_total{{engine="0"}} {made_tokens:e}' * engine.logs_stats,
        "" if engine.running is None else f'vllm:num_requests_running{{engine="0"}} {engine.running}.0',
        "" if engine.waiting is None else f'vllm:num_requests_waiting{{engine="0"}} {engine.waiting}.0',
        f'vllm:lora_requests_info{{max_lora="{engine.adapter_slots}"}} 1.0',
    )
    expired = sum([until_s < time.monotonic() for until_s in engine.unfetched_until_s])
    counter = [f'vllm:nixl_num_kv_expired_reqs_total{{engine="0"}} {expired}.0'] * engine.counts_expiries
    if engine.counts_hits:
        counter.append(f'vllm:prompt_tokens_total{{engine="0"}} {engine.prompt_tokens}.0')
        counter.append(f'vllm:prompt_tokens_cached_total{{engine="0"}} {engine.hit_tokens}.0')
    if engine.preemptions is not None:
        counter.append(f'vllm:num_preemptions_total{{engine="0"}} {engine.preemptions}.0')
    if engine.unloads:
        labels = 'handler="/v1/unload_lora_adapter",method="POST",status="2xx"'
        counter.append(f"http_requests_total{{{labels}}} {engine.unloads}.0")
    counter += [f'vllm:kv_cache_usage_perc{{engine="{rank}"}} {engine.used}' for rank in range(engine.ranks)]
    counter += ['vllm:spec_decode_num_drafts_total{engine="0"} 0.0'] * engine.drafts
    for method, spent_s in engine.spent_s.items() if engine.times_calls else ():
        counter.append(f'http_request_duration_seconds_sum{{method="{method}"}} {spent_s}')
    return "\n".join([*lines, *counter])
