"""Calls with several prompts, of which some streams are resumed, and chats whose reasoning is hidden."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from random import Random
from typing import Any

from lanternfall.client.events import EventSieve
from lanternfall.protocol import reference
from lanternfall_lab.emulation.fake_vllm import prompt_for
from lanternfall_lab.fuzz.api.bills import Delivery, Purchase, events_in, has_ending, tokens_in
from lanternfall_lab.fuzz.api.pipes import Exchange
from lanternfall_lab.fuzz.api.world import TENANTS, World

_MAX_TOKENS = 20
_MAX_PROMPTS = 4
_MAX_RESUMES = 8
FIRST_RESUMING_SEED = 800_000_000
_FIRST_PROMPT = 200  # A prompt's length and its first token name it, so they lie beyond those of any client.


@dataclass
class _Try:
    call: Exchange
    heard: bytes = b""
    resumes: list[tuple[bytes, Exchange]] = field(default_factory=list)  # Each with what was heard before it.

    @property
    def written(self) -> list[bytes]:
        """The stream as far as each connection took it."""
        return [self.call.written, *(before + b"\n" + call.written for before, call in self.resumes)]

    @property
    def usage(self) -> dict[str, Any] | None:
        """Only a call that was received whole has one."""
        return next((event["usage"] for event in events_in(self.heard) if event.get("usage")), None)


@dataclass
class Caller:
    world: World
    rng: Random
    tenant: str
    body: dict[str, Any]
    prompts: list[list[int]]
    allowed_s: float
    tries: list[_Try] = field(default_factory=list)
    story: list[str] = field(default_factory=list)
    resumes: bool = False

    @property
    def is_hidden(self) -> bool:
        return "include_reasoning" in self.body

    async def run(self, after_s: float) -> None:
        await asyncio.sleep(after_s)
        key = {"X-Call-Key": self.prompts[0][0]} if self.rng.random() < 0.5 else {}
        for _ in range(3 if key else 1):
            headers = {"X-Deadline-Ms": round(1000 * self.allowed_s), **key}
            await (self._try_and_resume if self.resumes else self._try_once)(headers)
            if self.tries[-1].usage:
                return

    async def _try_and_resume(self, first: dict[str, int]) -> None:
        """It reads the stream with the shipped client's own sieve."""
        world, sieve, deadline_s = (
            self.world,
            EventSieve(len(self.prompts)),
            time.monotonic() + self.allowed_s,
        )
        headers: dict[str, Any] = {**first, "X-Resumable-Prompts": 1}
        body = self.body
        for number in range(_MAX_RESUMES):
            scheduler = self.rng.choice(world.schedulers)
            call = world.call(scheduler, "POST /v1/completions", headers, body, self.tenant)
            if number:
                self.tries[-1].resumes.append((self.tries[-1].heard, call))
            else:
                self.tries.append(_Try(call))
            sieve.begin_connection(sieve.event_id)
            with suppress(TimeoutError):
                async with asyncio.timeout(self.rng.choice([self.rng.uniform(0, 3), 8])):
                    while (line := await call.lines.get()) is not None:
                        self.tries[-1].heard += sieve.sift(line + b"\n") if call.status == 200 else b""
            call.hang_up()
            heard = self.tries[-1].heard[-120:]
            self.story.append(f"{world.clock.now_s:7.3f} s  has {call.status} from {scheduler}: {heard!r}")
            assert sieve.batch and not sieve.is_spoiled and not (number and call.status == 400), (
                self._account()
            )
            if sieve.is_over or not sieve.event_id or time.monotonic() > deadline_s:
                return
            headers |= {"Last-Event-ID": sieve.event_id.decode(), "X-Is-Latest": 1, "X-Sent-Before": number}
            body = self.body | {"last_event_ids": [each.decode() for each in sieve.batch.event_ids]}

    async def _try_once(self, headers: dict[str, int]) -> None:
        world, scheduler = self.world, self.rng.choice(self.world.schedulers)
        target = "POST /v1/chat/completions" if self.is_hidden else "POST /v1/completions"
        self.tries.append(made := _Try(world.call(scheduler, target, headers, self.body, self.tenant)))
        self.story.append(f"{world.clock.now_s:7.3f} s  asks {scheduler} with {headers}")
        with suppress(TimeoutError):
            async with asyncio.timeout(self.rng.choice([self.rng.uniform(0, 6), *[self.allowed_s + 1] * 2])):
                while (line := await made.call.lines.get()) is not None:
                    made.heard += line + b"\n"
        made.call.hang_up()
        self.story.append(f"{world.clock.now_s:7.3f} s  has {made.call.status} {made.heard[-120:]!r}")

    def judge(self) -> Iterator[str]:
        for made in self.tries:
            got = [tokens_in(made.heard, index) for index in range(len(self.prompts))]
            if self.is_hidden:
                lengths = [len(reply) for reply in self._replies_to(self.prompts[0])]
            else:
                lengths = [sum(map(len, got))]
                for prompt, tokens in zip(self.prompts, got, strict=True):
                    end = None if made.usage else len(tokens)
                    if (tokens or made.usage) and tokens not in [
                        each[:end] for each in self._replies_to(prompt)
                    ]:
                        yield f"wrong: a choice is no reply to its prompt\n{self._account()}"
            if made.usage and made.usage["completion_tokens"] not in lengths:
                yield f"wrong: the usage in the reply is not its length\n{self._account()}"

    def _replies_to(self, prompt: list[int]) -> list[list[int]]:
        world = self.world
        if world.engines:
            return [text[len(prompt) :] for text in world.texts[prompt[0]]]
        salt = world.fleet.default_model.salt
        return [reference.reply(prompt, world.alphabet, _MAX_TOKENS, salt=salt)[0]]

    def purchases(self) -> Iterator[Purchase]:
        calls = [made.call for made in self.tries] + [call for made in self.tries for _, call in made.resumes]
        may_branch = self.resumes and not self.world.repeats
        for index, prompt in enumerate(self.prompts):
            deliveries = dict(filter(None, (self._delivery(made, index) for made in self.tries)))
            yield Purchase(self.tenant, len(prompt), deliveries, calls, may_branch, self._account())

    def _delivery(self, made: _Try, index: int) -> tuple[str, Delivery] | None:
        if not (written := _choices_in(made.call.written, index)):
            return None
        ending = bool(made.usage), any(has_ending(each, index) for each in made.written)
        if not self.is_hidden:
            counts = (
                len(tokens_in(made.heard, index)),
                max(len(tokens_in(each, index)) for each in made.written),
            )
            return written[0]["request_id"], Delivery(*counts, *ending)
        if made.usage:
            least = most = made.usage["completion_tokens"]
        else:  # No event names its tokens, but each after the first stands for at least one.
            least = sum(not choice["finish_reason"] for choice in _choices_in(made.heard, index)[1:])
            most = max(map(len, self._replies_to(self.prompts[0])), default=0)
        return made.call.written_id, Delivery(least, most, *ending)

    def _account(self) -> str:
        options = {name: value for name, value in self.body.items() if name not in ("prompt", "messages")}
        return "\n".join(f"    {line}" for line in [f"{len(self.prompts)} prompts, {options}", *self.story])


def _choices_in(response: bytes, index: int) -> list[dict[str, Any]]:
    return [
        each for event in events_in(response) for each in event.get("choices", ()) if each["index"] == index
    ]


def draw_caller(world: World, rng: Random, number: int, allowed_s: float) -> Caller:
    first = _FIRST_PROMPT + number * _MAX_PROMPTS
    body: dict[str, Any] = {"model": world.fleet.default_model.name, "max_tokens": _MAX_TOKENS}
    if rng.random() < 0.6:
        body |= {"stream": True, "stream_options": {"include_usage": True}}
    if world.engines and rng.random() < 0.4:
        body |= {
            "messages": [{"role": "user", "content": f"call{number} " * first}],
            "include_reasoning": False,
        }
        prompts = [prompt_for(body)]
    else:
        lengths = range(first, first + rng.randint(2, _MAX_PROMPTS))
        prompts = [[int(world.alphabet[length])] * length for length in lengths]
        body |= {"prompt": prompts, "return_token_ids": True}
    resumes = world.seed >= FIRST_RESUMING_SEED and "stream" in body and "prompt" in body
    return Caller(
        world, Random(rng.random()), rng.choice(TENANTS).name, body, prompts, allowed_s, resumes=resumes
    )
