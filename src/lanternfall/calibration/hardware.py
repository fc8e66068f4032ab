"""The part of a profile that timings of prefill and decode do not give: memory, fabric and price.

A profile's defaults are a 72-GPU rack's, so one that left these out would promise eighteen lanes and terabytes.
Each setting says whether it was reported, measured, given or assumed.
"""

import asyncio
import statistics
import time
from array import array
from contextlib import aclosing
from random import Random
from typing import NamedTuple

from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.errors import EngineError
from lanternfall.engine.vllm.metrics import cache_metrics
from lanternfall.model.errors import InputError

_ASSUMED_KV_BYTES_PER_TOKEN = 131_072  # Llama-3.1-8B in 16 bits.
_ASSUMED_FABRIC_BYTES_PER_S = 1.25e9
_ASSUMED_USD_PER_HOUR = 1.0
_TRANSFERS = 5
_MAX_TRANSFER_S = 60.0
_SALT = b"calibrate"


class Setting(NamedTuple):
    key: str
    value: str | float
    source: str


async def describe(
    url: str,
    peer_url: str | None,
    key: str | None,
    max_context: int,
    kv_bytes_per_token: int | None,
    usd_per_hour: float | None,
) -> list[Setting]:
    """Empty for an engine whose metrics do not give the size of its KV cache."""
    async with aclosing(_client(url, key)) as engine:
        metrics = cache_metrics(await engine.metrics())
        if not (tokens := metrics.capacity_tokens):
            if peer_url or kv_bytes_per_token or usd_per_hour:
                raise InputError(f"--engine {url} does not report the size of its KV cache, as vLLM does")
            return []
        if kv_bytes_per_token:
            token_bytes, source = kv_bytes_per_token, "Given."
        elif metrics.capacity_bytes:
            token_bytes, source = max(metrics.capacity_bytes // tokens, 1), "Reported by the engine."
        else:
            token_bytes = _ASSUMED_KV_BYTES_PER_TOKEN
            source = "Assumed. Plans use only its ratios to `memory_bytes` and `fabric_bytes_per_s`."
        fabric = _ASSUMED_FABRIC_BYTES_PER_S, "Assumed: 10 Gb/s. Give --peer to measure it."
        if peer_url:
            async with aclosing(_client(peer_url, key)) as peer:
                tokens_per_s = await _time_transfers(peer, engine, max_context)
            fabric = float(f"{tokens_per_s * token_bytes:.3g}"), "Measured, with the request that fetches."
    price = (
        (usd_per_hour, "Given.") if usd_per_hour else (_ASSUMED_USD_PER_HOUR, "Assumed. See --usd-per-hour.")
    )
    return [
        Setting("engine", "server", "A stock engine,"),
        Setting("lanes", 1, "which runs one batch at a time."),
        Setting("kv_bytes_per_token", token_bytes, source),
        Setting("memory_bytes", tokens * token_bytes, f"The engine reports room for {tokens:,} tokens."),
        Setting("fabric_bytes_per_s", *fabric),
        Setting("on_demand_usd_per_hour", *price),
        Setting("spot_usd_per_hour", *price),
    ]


def _client(url: str, key: str | None) -> VllmClient:
    return VllmClient(url.partition("?")[0].rstrip("/").removesuffix("/v1"), key)


async def _time_transfers(sender: VllmClient, receiver: VllmClient, max_context: int) -> float:
    """In tokens a second. The first transfer also pays for the engines' handshake, so the median counts."""
    rng, times_s = Random(), []
    try:
        await sender.check()
        await receiver.check()
        tokens = min(max_context, sender.window_tokens, receiver.window_tokens) - 1
        for _ in range(_TRANSFERS):
            prompt = array("I", rng.choices(range(100, 1000), k=tokens)).tobytes()
            if not (params := (await sender.prefill(prompt, _SALT, export=True)).transfer_params):
                raise InputError(f"--peer {sender.url} has no KV connector")
            started_s = time.monotonic()
            await asyncio.wait_for(receiver.prefill(prompt, _SALT, fetch=params), _MAX_TRANSFER_S)
            times_s.append(time.monotonic() - started_s)
    except TimeoutError:
        raise InputError(
            f"--peer {sender.url}: its KV cache did not arrive in {_MAX_TRANSFER_S:.0f} s"
        ) from None
    except EngineError as error:
        raise InputError(f"--peer {sender.url}: {error}") from None
    return tokens / statistics.median(times_s)
