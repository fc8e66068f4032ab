"""Sends the stairs' chat requests, open-loop, and scores each by the scorer's limits.

A real model's replies are not known beforehand. So requests are greedy and of a fixed length, and each reply is
kept, to be compared with what the other contenders gave for the same prompt.
"""

import asyncio
import json
from contextlib import suppress
from itertools import pairwise
from time import monotonic
from zlib import crc32

import aiohttp

from lanternfall.config.fleet import Fleet
from lanternfall_lab.limits import TPOT_LIMIT_S, ttft_limit_s
from lanternfall_lab.loadgen.speech import Speech, template_frames
from lanternfall_lab.score import ScoreCounters, Verdict, judge_timing, record
from lanternfall_lab.studies.engine_race.replies import Reply
from lanternfall_lab.studies.engine_race.traffic import Stairs, arrivals
from lanternfall_lab.workloads.compose import Call

_GIVE_UP_S = 60.0
_HOPELESS_SHARE = 0.15  # Once this much of a step is not good, higher ones are not tried.


class Climb:
    def __init__(self, stairs: Stairs, fleet: Fleet, url: str, key: str) -> None:
        self.tallies = [ScoreCounters(0.0) for _ in stairs.rates_per_s]
        self.replies: dict[int, Reply] = {}  # Those that completed, by their request's number.
        self.worst_send_lag_s = 0.0
        self._stairs, self._fleet, self._url, self._key = stairs, fleet, url, key
        self._speech = Speech(fleet, template_frames(fleet), exact=False)

    async def run(self) -> None:
        stairs = self._stairs
        calls = [call for call in self._speech.composer.calls(arrivals(stairs, self._fleet)) if call]
        async with (
            aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=3),
                headers={"Authorization": f"Bearer {self._key}", "Content-Type": "application/json"},
                timeout=aiohttp.ClientTimeout(total=_GIVE_UP_S),
                read_bufsize=2**20,
            ) as session,
            asyncio.TaskGroup() as requests,
        ):
            start_s, step = monotonic(), 0
            for number, call in enumerate(calls):
                if (next_step := stairs.step_at(call.arrival.at_s)) != step and self._is_hopeless(step):
                    break
                step, due_s = next_step, start_s + call.arrival.at_s
                await asyncio.sleep(due_s - monotonic())
                self.worst_send_lag_s = max(self.worst_send_lag_s, monotonic() - due_s)
                requests.create_task(self._ask(session, number, call, due_s))

    def _is_hopeless(self, step: int) -> bool:
        verdicts = self.tallies[step].verdicts
        return (
            self._stairs.gives_up
            and step > 0
            and verdicts.get("good", 0) < (1 - _HOPELESS_SHARE) * sum(verdicts.values())
        )

    async def _ask(self, session: aiohttp.ClientSession, number: int, call: Call, due_s: float) -> None:
        simulated = b'"max_tokens":%d,"sim_output_tokens":%d' % (call.max_tokens, len(call.reply))
        real = b'"max_tokens":%d,"ignore_eos":true,"temperature":0' % len(call.reply)
        body, counters = (
            self._speech.body(call).replace(simulated, real),
            self.tallies[self._stairs.step_at(call.arrival.at_s)],
        )
        # Some of the routers' policies keep a conversation on one engine only if they are told which it is.
        conversation = str(call.past[0][0] if call.past else call.message)
        headers = dict.fromkeys(("X-Session-ID", "X-SMG-Routing-Key"), str(crc32(conversation.encode())))
        tokens: list[int] = []
        deliveries: list[tuple[float, int]] = []  # When each came, and the position of its first token.
        verdict: Verdict = "error"
        with suppress(aiohttp.ClientError, OSError):
            async with session.post(
                f"{self._url}/v1/chat/completions", data=body, headers=headers
            ) as response:
                verdict = "refused" if response.status in (429, 503) else verdict
                async for line in response.content:
                    event = json.loads(line[5:]) if line.startswith(b"data: {") else {}
                    if ids := (event.get("choices") or [{}])[0].get("token_ids"):
                        deliveries.append((monotonic(), len(tokens)))
                        tokens += ids
                    if usage := event.get("usage"):
                        cached_tokens = (usage.get("prompt_tokens_details") or {}).get("cached_tokens")
                        transport = response.headers.get("X-Lanternfall-Transport")
                        known_tokens = 0 if cached_tokens is None else call.prompt_tokens
                        counters.count_plan(0.0, transport, None, known_tokens, cached_tokens or 0)
        if len(tokens) == len(call.reply):
            self.replies[number] = Reply(body, tokens)
            limit_s = due_s + ttft_limit_s(self._fleet.default_profile, call.prompt_tokens)
            verdict = _judge(deliveries, limit_s, counters)
        ttft_s = deliveries[0][0] - due_s if deliveries else None
        counters.count(verdict, 0.0, call.arrival.region, call.prompt_tokens, ttft_s)


def _judge(deliveries: list[tuple[float, int]], limit_s: float, counters: ScoreCounters) -> Verdict:
    gaps_s = [later[0] - earlier[0] for earlier, later in pairwise(deliveries)]
    for gap_s in gaps_s:
        record(counters.gap_ms, gap_s)
    lates_s = [at_s - limit_s - position * TPOT_LIMIT_S for at_s, position in deliveries]
    return judge_timing(
        flex=False, first_late_s=lates_s[0], worst_late_s=max(lates_s), longest_gap_s=max(gaps_s, default=0.0)
    )
