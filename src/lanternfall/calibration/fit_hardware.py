"""The part of a profile that timings of prefill and decode do not give: memory, fabric, requests and price.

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

from lanternfall.config.fleet_errors import InputError
from lanternfall.engine.vllm.client import Generation, VllmClient
from lanternfall.engine.vllm.errors import EngineError
from lanternfall.engine.vllm.health_metrics import cache_metrics
from lanternfall.protocol.request_blocks import BLOCK_TOKENS
from lanternfall.protocol.request_generation import Sampling

_ASSUMED_KV_BYTES_PER_TOKEN = 131_072  # Llama-3.1-8B in 16 bits.
_ASSUMED_FABRIC_BYTES_PER_S = 1.25e9
_ASSUMED_USD_PER_HOUR = 1.0
_TRANSFERS = 5
_REQUEST_ROUNDS, _REQUESTS_A_ROUND = 5, 6
_MAX_TRANSFER_S = 60.0
_SALT = b"calibrate"


class ProfileSetting(NamedTuple):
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
) -> list[ProfileSetting]:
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
        request_ms = await _time_request_ms(engine, max_context // 2) if metrics.caches_prefixes else 0.0
    price = (
        (usd_per_hour, "Given.") if usd_per_hour else (_ASSUMED_USD_PER_HOUR, "Assumed. See --usd-per-hour.")
    )
    return [
        ProfileSetting("engine", "server", "A stock engine,"),
        ProfileSetting("lanes", 1, "which runs one batch at a time."),
        ProfileSetting("kv_bytes_per_token", token_bytes, source),
        ProfileSetting(
            "memory_bytes", tokens * token_bytes, f"The engine reports room for {tokens:,} tokens."
        ),
        ProfileSetting("fabric_bytes_per_s", *fabric),
        ProfileSetting(
            "request_ms", request_ms, "Measured: how long a running stream waits for one more request."
        ),
        ProfileSetting("on_demand_usd_per_hour", *price),
        ProfileSetting("spot_usd_per_hour", *price),
    ]


def _client(url: str, key: str | None) -> VllmClient:
    return VllmClient(url.partition("?")[0].rstrip("/").removesuffix("/v1"), key)


async def _time_request_ms(engine: VllmClient, prompt_tokens: int) -> float:
    """Times a stream alone, and then beside one-token requests on a cached prompt, as an agent's slices are.

    A request's own latency would not do. With cores to spare, an engine parses one while it runs the others.
    """
    rng, tokens, costs_s = Random(), 0, []

    def fresh(length: int) -> bytes:
        return array("I", rng.choices(range(100, 1000), k=length)).tobytes()

    async def follow(generation: Generation) -> None:
        nonlocal tokens
        async with aclosing(engine.generate(generation)) as outputs:
            async for output in outputs:
                tokens += len(output.tokens)

    async def next_token() -> tuple[float, int]:
        seen = tokens
        while tokens == seen and not stream.done():
            await asyncio.sleep(0.001)
        return time.monotonic(), tokens

    try:
        await engine.check()
        # One token past a block, so that there is next to nothing to compute.
        prompt = fresh(min(prompt_tokens, engine.window_tokens // 2) // BLOCK_TOKENS * BLOCK_TOKENS + 1)
        await engine.prefill(prompt, _SALT)
        greedy = Sampling(seed=0, temperature=0)
        stream = asyncio.create_task(
            follow(Generation(fresh(8), _SALT, engine.window_tokens // 2, True, greedy))
        )
        try:
            for _ in range(_REQUEST_ROUNDS):
                start_s, start = await next_token()
                for _ in range(2 * _REQUESTS_A_ROUND):
                    alone_s, alone = await next_token()
                for _ in range(_REQUESTS_A_ROUND):
                    await engine.prefill(prompt, _SALT)
                end_s, end = await next_token()
                if stream.done():
                    stream.result()
                    break
                step_s = (alone_s - start_s) / (alone - start)
                costs_s.append((end_s - alone_s - (end - alone) * step_s) / _REQUESTS_A_ROUND)
        finally:
            stream.cancel()
            await asyncio.gather(stream, return_exceptions=True)
    except EngineError as error:
        raise InputError(f"--engine {engine.url}: {error}") from None
    return round(1000 * max(statistics.median(costs_s or [0.0]), 0.0), 1)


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
