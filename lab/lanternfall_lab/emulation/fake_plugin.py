"""What `lanternfall-vllm` does to the requests of the stand-in for vLLM. `tests/real/test_plugin.py` shows that."""

import asyncio
import json
from collections.abc import Awaitable, Callable
from contextlib import suppress
from random import Random
from typing import Any
from zlib import crc32

from lanternfall.engine.vllm.plugin import BY_TOKEN, DELIVERED, GRAMMAR_FIRST, HIT_FIRST, ONLY_TOKENS

_NAMES = {DELIVERED: "delivered", BY_TOKEN: "by_token", GRAMMAR_FIRST: "grammar_first"}
_TICK_S = 0.05


def fields_in(body: dict[str, Any]) -> dict[str, Any]:
    """The plugin's fields, under the names by which the stand-in reads them."""
    return {_NAMES[name]: value for name, value in body.get("vllm_xargs", {}).items() if name in _NAMES}


def is_a_trial(body: dict[str, Any]) -> bool:
    return "vllm_xargs" in body and not (body.get("stream") or "messages" in body)


def answer_to_trial(body: dict[str, Any], *, follows_seeds: bool, sureness: float) -> dict[str, Any]:
    """`sureness` is the chance that a draw gives the likeliest token."""
    tokens, allowed = list(body.get("delivered", ())), body.get("allowed_token_ids", range(1000))
    skipped_draws, ranks = 0 if follows_seeds else len(tokens), [0] * len(tokens)
    while len(tokens) < body["max_tokens"]:
        draw = Random(repr((body.get("seed"), len(tokens) - skipped_draws)))
        ranks.append(draw.randrange(1, 20) if body["temperature"] and draw.random() >= sureness else 0)
        tokens.append(allowed[(crc32(repr((body["prompt"], tokens)).encode()) + ranks[-1]) % len(allowed)])
    tops = [{f"rank {each}": -each for each in (*range(body.get("logprobs", 0)), rank)} for rank in ranks]
    logprobs = {"token_logprobs": [-rank for rank in ranks], "top_logprobs": tops}
    return {"choices": [{"token_ids": tokens, "logprobs": logprobs, "finish_reason": "length"}]}


class EventWriter:
    """Writes a stream's events, as the door does if `fields` ask for it."""

    def __init__(self, write: Callable[[bytes], Awaitable[None]], fields: dict[str, Any], hit: int) -> None:
        self._write, self._has_only_tokens = write, bool(fields.get(ONLY_TOKENS))
        self._first = {HIT_FIRST: hit} if fields.get(HIT_FIRST) else {}
        self._held: dict[str, Any] = {}
        self._ticking: asyncio.Task[None] | None = None
        self._token_events = 0

    async def send(self, event: dict[str, Any]) -> None:
        if not self._has_only_tokens or "error" in event:
            await self.drain()
            await self._send_now(event)
        for choice in event.get("choices", ()) if self._has_only_tokens else ():
            tokens = self._held.get("token_ids", []) + choice["token_ids"]
            self._held = {"token_ids": tokens, "finish_reason": choice["finish_reason"]}
            if not self._ticking or self._ticking.done():
                self._ticking = asyncio.create_task(self._send_each_tick())

    async def drain(self) -> None:
        if self._ticking:
            await self._ticking

    async def _send_each_tick(self) -> None:
        with suppress(ConnectionError):
            while choice := self._held:
                self._held, self._token_events = {}, self._token_events + 1
                await self._send_now({"choices": [choice]})
                if self._token_events > 1 and not choice["finish_reason"]:
                    await asyncio.sleep(_TICK_S - asyncio.get_running_loop().time() % _TICK_S)

    async def _send_now(self, event: dict[str, Any]) -> None:
        first, self._first = self._first, {}
        await self._write(b"data: %b\n\n" % json.dumps(first | event).encode())
