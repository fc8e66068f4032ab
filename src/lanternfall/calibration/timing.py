"""Times a running engine's prefills and decode steps from outside, within a time limit.

Engines differ in speed by a factor of a thousand. So the cheapest timings come first, and each says what the next
would cost. One that would not fit the time that is left is never begun: an engine cannot abandon a step.
"""

import asyncio
import json
import math
import statistics
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from itertools import product
from random import Random
from typing import Any

import aiohttp

from lanternfall.calibration.fit import DecodePoint, Points, PrefillPoint
from lanternfall.config.engines import rank_in
from lanternfall.config.errors import InputError
from lanternfall.engine.vllm.client import RANK_HEADER

_TOKEN_IDS = range(100, 1000)  # Ordinary tokens, in any vocabulary.
# New tokens, and the cached prefix before them, in 32nds of the longest context.
_PREFILL_SIZES = ((1, 0), (2, 0), (4, 0), (8, 0), (16, 0), (31, 0), (2, 8), (8, 8), (2, 24), (7, 24))
_REPEATS = 3
_SHORT_PROMPTS = (16, 32, 64)  # In tokens. A slow engine may have time for little more.
# Of the time that is left. A timing that has taken this long makes do with fewer samples.
_REPEATS_SHARE = 0.05
_TIMED_STEPS, _FEWEST_STEPS = 32, 3
_MAX_REPLY_TOKENS = 2048
_SILENCE_S = 300.0  # An engine on a CPU can take minutes over a long prompt.


class _Full(InputError):
    """The engine will take no more at once."""


@dataclass
class _Stream:
    prompt: list[int]
    deliveries: list[tuple[float, int]] = field(default_factory=list)  # When, and how many tokens by then.

    def since(self, start_s: float) -> tuple[float, int, int]:
        """The seconds and tokens between the first and last deliveries since then, and the mean context."""
        later = [delivery for delivery in self.deliveries if delivery[0] >= start_s] or [(0.0, 0)]
        (first_s, first), (last_s, last) = later[0], later[-1]
        return last_s - first_s, last - first, len(self.prompt) + (first + last) // 2


class ProbedEngine:
    """Times a running engine from outside, through `/v1/completions`. It should be one lane, and otherwise idle.

    Prompts are random token ids, so that their length is exact and no cache has seen them. What a client sees
    includes HTTP and the network, which end up in the prefill's constant term.
    """

    def __init__(
        self, session: aiohttp.ClientSession, url: str, model: str, temperature: float | None
    ) -> None:
        self._session, self._url, self._rng = session, url, Random()
        self._settings = {"model": model} | ({} if temperature is None else {"temperature": temperature})

    async def warm_up(self) -> None:
        """An engine may compile code for its first request of a kind."""
        await self._first_token(self._fresh(1))

    async def time_prefill(self, new_tokens: int, prefix_tokens: int, enough_s: float) -> PrefillPoint | None:
        """The median of a few. With a prefix, `None` unless the engine says how much of it was cached."""
        prefix, timings = self._fresh(prefix_tokens), list[PrefillPoint]()
        if prefix:
            await self._first_token(prefix)
        enough_at_s = time.monotonic() + enough_s
        while not timings or (len(timings) < _REPEATS and time.monotonic() < enough_at_s):
            latency_ms, cached = await self._first_token(prefix + self._fresh(new_tokens))
            if prefix and cached is None:
                return None
            new = max(prefix_tokens + new_tokens - (cached or 0), 1)
            timings.append(
                PrefillPoint(new_tokens=new, cached_tokens=cached or 0, latency_ms=round(latency_ms, 3))
            )
        return sorted(timings, key=lambda timing: timing.latency_ms)[(len(timings) - 1) // 2]

    async def time_decode(
        self, batch: int, prompt_tokens: int, max_tokens: int, enough_s: float
    ) -> DecodePoint | None:
        """Times the steps in which every stream decodes. `None` if the engine would not run them all at once."""
        streams = [_Stream(self._fresh(prompt_tokens)) for _ in range(batch)]

        async def follow(stream: _Stream) -> None:
            tokens, options = 0, {"max_tokens": max_tokens, "ignore_eos": True, "return_token_ids": True}
            async for chunk in self._chunks(stream.prompt, options):
                if many := _tokens_in(chunk):
                    tokens += many
                    stream.deliveries.append((time.monotonic(), tokens))

        def timed() -> list[tuple[float, int, int]]:
            if not all(stream.deliveries for stream in streams):
                return []
            all_decoding_s = max(stream.deliveries[0][0] for stream in streams)
            spans = [stream.since(all_decoding_s) for stream in streams]
            steps = _FEWEST_STEPS if time.monotonic() > all_decoding_s + enough_s else _TIMED_STEPS
            return spans if all(tokens >= steps for _, tokens, _ in spans) else []

        tasks: list[asyncio.Task[None]] = []
        try:
            ended: set[asyncio.Task[None]] = set()
            while not (spans := timed()) and not ended:
                # One after another, since an engine with admission control would refuse a burst.
                if len(tasks) < batch and all(stream.deliveries for stream in streams[: len(tasks)]):
                    tasks.append(asyncio.create_task(follow(streams[len(tasks)])))
                ended, _ = await asyncio.wait(tasks, timeout=0.02, return_when=asyncio.FIRST_COMPLETED)
            for task in ended:
                task.result()
        except _Full:
            return None
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        if not spans:
            return None
        step_ms = statistics.median(1000 * seconds / tokens for seconds, tokens, _ in spans)
        return DecodePoint(
            batch=batch, context_tokens=sum(span[2] for span in spans), step_ms=round(step_ms, 4)
        )

    def _fresh(self, tokens: int) -> list[int]:
        return self._rng.choices(_TOKEN_IDS, k=tokens)

    async def _first_token(self, prompt: list[int]) -> tuple[float, int | None]:
        started_s, first_s, cached = time.monotonic(), None, None
        async for chunk in self._chunks(prompt, {"max_tokens": 1, "stream_options": {"include_usage": True}}):
            if first_s is None and _tokens_in(chunk):
                first_s = time.monotonic()
            cached = ((chunk.get("usage") or {}).get("prompt_tokens_details") or {}).get(
                "cached_tokens", cached
            )
        return 1000 * ((first_s or time.monotonic()) - started_s), cached

    async def _chunks(self, prompt: list[int], options: dict[str, Any]) -> AsyncIterator[dict[str, Any]]:
        body = {**self._settings, "prompt": prompt, "stream": True, **options}
        async with self._session.post(f"{self._url}/completions", json=body) as response:
            async for line in response.content:
                if line.startswith(b"data:") and b"[DONE]" not in line[:12]:
                    chunk = json.loads(line[5:])
                    if "error" in chunk:
                        raise InputError(f"the engine failed: {chunk['error']}")
                    yield chunk


async def measure(
    url: str,
    key: str | None,
    model: str | None,
    max_context: int,
    max_batch: int,
    report: Callable[[str], None],
    temperature: float | None = None,
    within_s: float = math.inf,
) -> Points:
    """Times an engine, for at most `within_s` after its first token. A slow one gets fewer and smaller timings."""
    base = url.partition("?")[0].rstrip("/").removesuffix("/v1") + "/v1"
    try:
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            headers={RANK_HEADER: str(rank_in(url) or 0)}
            | ({"Authorization": f"Bearer {key}"} if key else {}),
            timeout=aiohttp.ClientTimeout(sock_connect=10, sock_read=_SILENCE_S),
            raise_for_status=_check,
            read_bufsize=2**22,  # A first chunk may repeat the whole prompt.
        ) as session:
            async with session.get(f"{base}/models") as response:
                listed = (await response.json())["data"]
            card = next((card for card in listed if card["id"] == model), listed[0])
            engine = ProbedEngine(session, base, model or card["id"], temperature)
            context = min(max_context, card.get("max_model_len") or max_context)
            await engine.warm_up()
            return await _time_everything(engine, context, max_batch, report, within_s)
    except (aiohttp.ClientError, OSError) as error:
        raise InputError(f"--engine {url}: {error}") from None
    except (LookupError, TypeError, ValueError) as error:
        raise InputError(f"--engine {url} does not answer as OpenAI's API does: {error!r}") from None


async def _time_everything(
    engine: ProbedEngine, context: int, max_batch: int, report: Callable[[str], None], within_s: float
) -> Points:
    points, start_s = Points(), time.monotonic()
    try:
        async with asyncio.timeout(None if within_s == math.inf else within_s) as limit:
            async for prefill in _prefill_points(engine, context, start_s + within_s / 2):
                points.prefill.append(prefill)
                report(
                    f"{prefill.new_tokens} new tokens on {prefill.cached_tokens}: {prefill.latency_ms:.1f} ms"
                )
            async for decode in _decode_points(
                engine, context, max_batch, points.prefill, start_s + within_s
            ):
                points.decode.append(decode)
                report(
                    f"{decode.batch} streams on {decode.context_tokens} tokens: {decode.step_ms:.2f} ms a step"
                )
    except TimeoutError:
        if not limit.expired():
            raise
    if within_s < math.inf and not points.decode:
        raise InputError(
            f"the engine made too few tokens in {within_s:.0f} s to be timed. Let it be idle, or write a fleet "
            "file with `lanternfall calibrate`, which has no time limit"
        )
    return points


async def _prefill_points(engine: ProbedEngine, context: int, end_s: float) -> AsyncIterator[PrefillPoint]:
    sizes = [(context * new // 32, context * prefix // 32) for new, prefix in _PREFILL_SIZES]
    sizes += [(tokens, 0) for tokens in _SHORT_PROMPTS if tokens < sizes[0][0]]
    points: list[PrefillPoint] = []
    for new, prefix in sorted(sizes, key=sum):
        if points and time.monotonic() + _prefill_s(points, new + prefix) > end_s:
            return
        if point := await engine.time_prefill(new, prefix, (end_s - time.monotonic()) * _REPEATS_SHARE):
            points.append(point)
            yield point


async def _decode_points(
    engine: ProbedEngine, context: int, max_batch: int, prefills: list[PrefillPoint], end_s: float
) -> AsyncIterator[DecodePoint]:
    def start_s(size: tuple[int, int]) -> float:
        return size[0] * _prefill_s(prefills, size[1])

    batches = sorted({1, max_batch // 4 or 1, max_batch // 2, max_batch})
    prompts = sorted({min(_SHORT_PROMPTS[0], context // 32), context // 32, context // 8, context // 2})
    sizes, step_s = sorted(product(batches, prompts), key=start_s), 0.0
    # The cost of context is lost in the noise of short ones, so one long context comes early.
    long = [(1, prompt) for prompt in prompts if start_s((1, prompt)) < (end_s - time.monotonic()) / 3][-1:]
    for batch, prompt in dict.fromkeys([sizes[0], *long, *sizes]):
        left_s = end_s - time.monotonic()
        if step_s and start_s((batch, prompt)) + (batch + _FEWEST_STEPS) * step_s > left_s:
            continue
        max_tokens = min(context // 2, _MAX_REPLY_TOKENS)
        if point := await engine.time_decode(batch, prompt, max_tokens, left_s * _REPEATS_SHARE):
            step_s = max(step_s, point.step_ms / 1000)
            yield point


def _prefill_s(points: list[PrefillPoint], tokens: int) -> float:
    """Estimates a cold prefill from the one nearest in length that has been timed."""
    cold = [point for point in points if not point.cached_tokens] or points
    nearest = min(cold, key=lambda point: abs(point.new_tokens - tokens))
    return nearest.latency_ms / 1000 * tokens / nearest.new_tokens


async def _check(response: aiohttp.ClientResponse) -> None:
    if response.status != 200:
        said = " ".join((await response.text(errors="replace")).split())[:300]
        raise (_Full if response.status in (429, 503) else InputError)(
            f"{response.url} answered {response.status}: {said}"
        )


def _tokens_in(chunk: dict[str, Any]) -> int:
    """An engine that does not list ids is taken to send one token a chunk."""
    choice = (chunk.get("choices") or [{}])[0]
    return len(choice.get("token_ids") or ()) or bool(choice.get("text"))
