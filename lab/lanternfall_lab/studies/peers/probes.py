"""Trials of a router alone, with requests of one shape that any OpenAI server takes.

A prompt is one of 32 prefixes of 5,000 tokens, and 1,000 of its own. The client resumes a broken stream if it
was given event ids, as ours does; with none, it could only ask again and hope for the same reply.
"""

import asyncio
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from multiprocessing import get_context
from time import monotonic

import aiohttp
import msgspec
import numpy as np

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.config.cost_model import Profile
from lanternfall.protocol import reference
from lanternfall.protocol.reference import Tokens
from lanternfall.protocol.tokens import ROW_TOKENS
from lanternfall_lab.studies.peers import crowd
from lanternfall_lab.studies.peers.stands import Stand

_FREE = {"prefill_a_ms": 0, "prefill_b_ms": 1e-6, "prefill_c_ms": 0, "decode_e_ms": 0, "decode_f_ms": 0}
INSTANT_PODS = msgspec.convert(_FREE | {"decode_d_ms": 0.05}, Profile)
STEADY_PODS = msgspec.convert(_FREE | {"decode_d_ms": 45, "kv_bytes_per_token": 100_000}, Profile)

_PREFIXES, _PREFIX_TOKENS, _OWN_TOKENS = 32, 5000, 1000
_STREAMS_AT_A_KILL = 200
_STEADY_PER_S, _FILL_S, _STEADY_S = 300, 16, 12  # A reply lasts 14 s.
_HISTORY_TOKENS, _TURN_TOKENS, _TURNS, _TURNS_PER_S = 116_000, 40, 200, 50
_PEAK_WRITES = 70  # For each request. An instant pod fills every row.


@dataclass
class Outcome:
    first_token_s: float = 0.0
    events: int = 0
    text: str = ""
    finished: bool = False
    whole: bool = False  # Finished, and exact where that can be told.
    last_id: str = ""


def overheads(times_ms: list[float]) -> dict[str, float]:
    """Empty if no request was answered, so that one failed trial does not end the whole comparison."""
    return {f"overhead_p{rank}_ms": float(np.percentile(times_ms, rank)) for rank in (50, 99) if times_ms}


class Prober:
    def __init__(self, stand: Stand, model: str, seed: int) -> None:
        self._stand, self._model, self._tokenizer = stand, model, load_tokenizer()
        self._rng = np.random.default_rng(seed)
        self._words = [token for token in self._tokenizer.alphabet if len(self._tokenizer.texts[token]) == 4]
        self._prefixes = self._rng.choice(self._words, (_PREFIXES, _PREFIX_TOKENS))

    async def latency(self) -> dict[str, float]:
        """On `INSTANT_PODS`, where the time to a first token is all overhead."""
        figures = {}
        direct = self._stand.pod_url
        for name, urls in ({"": self._stand.urls} | ({"direct_": [direct]} if direct else {})).items():
            outcomes = await self._send(replace(self._stand, urls=urls), 250, 40, 2)
            times_ms = [1000 * outcome.first_token_s for outcome in outcomes[50:] if outcome.whole]
            for rank in (50, 99):
                figures[f"{name}overhead_p{rank}_ms"] = float(np.percentile(times_ms, rank))
        return figures

    async def latency_when_busy(self) -> dict[str, float]:
        """As `latency`, among a crowd whose requests take as many writes as those of `peak`."""
        stand, (_, bodies) = self._stand, self._make(2000, _PEAK_WRITES * ROW_TOKENS)
        with ProcessPoolExecutor(1, get_context("spawn")) as pool:
            load = pool.submit(crowd.keep_busy, stand.urls[0], stand.key, stand.pid, bodies)
            await asyncio.sleep(crowd.SETTLE_S)
            outcomes = await self._send(stand, 40 * crowd.MEASURE_S, 40, 2)
            times_ms = [1000 * outcome.first_token_s for outcome in outcomes if outcome.whole]
            return load.result() | overheads(times_ms) | {"probe_failures": len(outcomes) - len(times_ms)}

    async def cost_and_survival(self) -> dict[str, float]:
        """On `STEADY_PODS`. The stand is of no use afterwards."""
        stand, reply_tokens = self._stand, 300
        await self._send(stand, 50, 50, 2)
        before_s = stand.cpu_s()
        outcomes = await self._send(stand, 800, 100, reply_tokens)
        return {
            "cpu_ms": 1000 * (stand.cpu_s() - before_s) / len(outcomes),
            "tokens_per_event": reply_tokens * len(outcomes) / sum(outcome.events for outcome in outcomes),
            "probe_rss_mb": stand.rss_mb(),
            "probe_failures": sum(not outcome.whole for outcome in outcomes),
            "survived_pod": await self._survivors(stand.kill_pod),
            "survived_router": await self._survivors(stand.kill_router),
        }

    async def steady_cost(self) -> dict[str, float]:
        """On `STEADY_PODS`, with Poisson arrivals, once as many streams end as begin."""
        stand, count = self._stand, _STEADY_PER_S * (_FILL_S + _STEADY_S + 1)
        times_s = self._rng.exponential(1 / _STEADY_PER_S, count).cumsum()
        sending = asyncio.create_task(self._send_at(stand, times_s.tolist(), *self._make(count, 300), 300))
        await asyncio.sleep(_FILL_S)
        before_s = stand.cpu_s()
        await asyncio.sleep(_STEADY_S)
        requests = int(((times_s > _FILL_S) & (times_s < _FILL_S + _STEADY_S)).sum())
        cpu_ms = 1000 * (stand.cpu_s() - before_s) / requests
        outcomes = await sending
        return {
            "cpu_ms": cpu_ms,
            "events": sum(outcome.events for outcome in outcomes) / count,
            "probe_failures": sum(not outcome.whole for outcome in outcomes),
        }

    async def long_turns(self) -> dict[str, float]:
        """On `INSTANT_PODS`. Each turn adds a little to a cached context of about 120,000 tokens."""
        stand, history = self._stand, self._rng.choice(self._words, _HISTORY_TOKENS + _TURNS * _TURN_TOKENS)
        prompts = [history[: _HISTORY_TOKENS + turn * _TURN_TOKENS] for turn in range(_TURNS + 1)]
        bodies = [self._body(prompt, 2) for prompt in prompts]
        await self._send_at(stand, [0.0], prompts[:1], bodies[:1], 2)
        before_s, times_s = stand.cpu_s(), [turn / _TURNS_PER_S for turn in range(_TURNS)]
        outcomes = await self._send_at(stand, times_s, prompts[1:], bodies[1:], 2)
        return {
            "cpu_ms": 1000 * (stand.cpu_s() - before_s) / _TURNS,
            "probe_failures": sum(not outcome.whole for outcome in outcomes),
        }

    async def _survivors(self, kill: Callable[[], object]) -> float:
        """The share of the streams open at the kill that still came whole."""
        outcomes = await self._send(self._stand, _STREAMS_AT_A_KILL, 200, 150, kill)
        begun = [outcome for outcome in outcomes if outcome.events]
        return sum(outcome.whole for outcome in begun) / len(begun)

    def _make(self, count: int, reply_tokens: int) -> tuple[Tokens, list[bytes]]:
        prefixes = self._prefixes[self._rng.integers(_PREFIXES, size=count)]
        prompts = np.hstack([prefixes, self._rng.choice(self._words, (count, _OWN_TOKENS))])
        return prompts, [self._body(prompt, reply_tokens) for prompt in prompts]

    def _body(self, prompt: Tokens, reply_tokens: int) -> bytes:
        asked = {"model": self._model, "max_tokens": reply_tokens, "ignore_eos": True, "stream": True}
        return msgspec.json.encode(asked | {"prompt": self._tokenizer.decode(prompt.tolist())})

    async def _send(
        self,
        stand: Stand,
        count: int,
        per_s: float,
        reply_tokens: int,
        kill: Callable[[], object] | None = None,
    ) -> list[Outcome]:
        times_s = [number / per_s for number in range(count)]
        return await self._send_at(stand, times_s, *self._make(count, reply_tokens), reply_tokens, kill)

    async def _send_at(
        self,
        stand: Stand,
        times_s: list[float],
        prompts: Iterable[Tokens],
        bodies: list[bytes],
        reply_tokens: int,
        kill: Callable[[], object] | None = None,
    ) -> list[Outcome]:
        async with _session_for(stand) as session:
            start_s, asks = monotonic(), []
            for at_s, body in zip(times_s, bodies, strict=True):
                if (early_s := start_s + at_s - monotonic()) > 0:
                    await asyncio.sleep(early_s)
                asks.append(asyncio.create_task(_ask(session, stand.urls, body)))
            if kill:
                await asyncio.sleep(2)
                await asyncio.to_thread(kill)
            outcomes = await asyncio.gather(*asks)
        for outcome, prompt in zip(outcomes, prompts, strict=True):
            wanted, _ = reference.reply(prompt, self._tokenizer.alphabet, reply_tokens, ignore_eos=True)
            outcome.whole = outcome.finished and (
                not stand.exact or outcome.text == self._tokenizer.decode(wanted)
            )
        return outcomes


def _session_for(stand: Stand) -> aiohttp.ClientSession:
    headers = {"Authorization": f"Bearer {stand.key}", "Content-Type": "application/json"}
    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(total=60)
    return aiohttp.ClientSession(connector=connector, headers=headers, timeout=timeout)


async def _ask(session: aiohttp.ClientSession, urls: list[str], body: bytes) -> Outcome:
    outcome, sent_s = Outcome(), monotonic()
    for url in urls:
        resume = {"Last-Event-ID": outcome.last_id} if outcome.last_id else {"X-Resumable": "1"}
        with suppress(aiohttp.ClientError, OSError):
            async with session.post(f"{url}/v1/completions", data=body, headers=resume) as response:
                await _read(response.content, outcome, sent_s)
        if outcome.finished or not outcome.last_id:
            break
    return outcome


async def _read(lines: aiohttp.StreamReader, outcome: Outcome, sent_s: float) -> None:
    event_id = outcome.last_id
    async for line in lines:
        if line.startswith(b"id:"):
            event_id = line[3:].strip().decode()
        elif line.startswith(b"data: {") and line.endswith(b"\n"):
            outcome.last_id = event_id
            for choice in msgspec.json.decode(line[6:]).get("choices", ()):
                outcome.finished |= choice.get("finish_reason") == "length"
                if text := choice.get("text"):
                    outcome.first_token_s = outcome.first_token_s or monotonic() - sent_s
                    outcome.events += 1
                    outcome.text += text
