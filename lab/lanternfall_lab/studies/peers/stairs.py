"""Goodput, by one run whose load rises in steps. Each step is scored alone, as `bench` scores a whole run.

The traffic is `peak`'s, with pauses a tenth as long so that conversations come back within the run, and with
no bursts or very long replies, which would blur one step into the next. Short steps flatter every contender.
"""

import asyncio
import dataclasses
import math
from bisect import bisect
from random import Random
from time import monotonic

from lanternfall.client.endpoints import ClientTimeouts
from lanternfall.config.fleet import Fleet
from lanternfall_lab.limits import HELD_OVERALL
from lanternfall_lab.loadgen.clients import Client, Clients
from lanternfall_lab.loadgen.judge import Judge
from lanternfall_lab.loadgen.speech import Speech, template_frames
from lanternfall_lab.options import Options, setting_of
from lanternfall_lab.score import Books, Result, score
from lanternfall_lab.studies.peers.stands import REGION, Stand
from lanternfall_lab.workloads.chat import conversations
from lanternfall_lab.workloads.peak import MEAN_REPLY_TOKENS, REQUESTS_PER_S, chat_mix
from lanternfall_lab.workloads.scenario import TENANT_SHARES, Shard
from lanternfall_lab.workloads.shapes import LogNormal

# Seconds, and the load. The first is the warm-up, and the second is where CPU and memory are read.
# Follow-ups lag behind new conversations, so a step's real rate is less than its load would give.
STEPS = ((12, 0.3), (15, 0.3), *((10, load) for load in (0.5, 0.7, 0.9, 1.1, 1.25, 1.4, 1.55, 1.7)))
_ENDS_S = [sum(seconds for seconds, _ in STEPS[: number + 1]) for number in range(len(STEPS))]
_TIMEOUT_S = 30.0  # Only our schedulers send keep-alives, so silence must not count against the others.


async def climb(stand: Stand, fleet: Fleet, seed: int) -> dict[str, float]:
    setting = setting_of(Options(warmup_s=0, seconds=_ENDS_S[-1], seed=seed), fleet)
    mix = dataclasses.replace(
        chat_mix(setting),
        think_s=LogNormal(16, 1.0, 1, 180),
        reply_tokens=LogNormal(MEAN_REPLY_TOKENS, 0.4, 4, 500),
        burst_factor=1.0,
    )
    speech = Speech(fleet, template_frames(fleet), exact=False)
    judges = [Judge(speech, 0.0, None) for _ in STEPS]

    def rate(_: str, at_s: float) -> float:
        return REQUESTS_PER_S * setting.size * STEPS[_step_at(at_s)][1]

    ended: list[Client] = []
    calls = [call for call in speech.composer.calls(conversations(mix, rate, setting, Shard())) if call]
    keys = dict.fromkeys(TENANT_SHARES, stand.key)
    clients = Clients(
        fleet,
        [(stand.urls[0], REGION)],
        [],
        keys,
        None,
        Random(seed),
        ended.append,
        ClientTimeouts(_TIMEOUT_S, _TIMEOUT_S),
    )
    start_s, lag_s = monotonic(), 0.0
    meter = asyncio.create_task(_meter(stand))
    for call in calls:
        due_s = start_s + call.arrival.at_s
        await asyncio.sleep(due_s - monotonic())
        clients.send(call, speech.body(call), due_s)
        lag_s = max(lag_s, monotonic() - due_s)
    while clients.open:
        await asyncio.sleep(0.1)
    for client in ended:
        judges[_step_at(client.call.arrival.at_s)].judge(client)
    results = [score(j.counters, Books(), "live", step[0], 0) for j, step in zip(judges, STEPS, strict=True)][
        1:
    ]
    (cpu_s, rss_mb), effort, steady = await meter, judges[1].effort, results[0]
    return {
        "goodput": _highest_held(results),
        "most_good_per_s": max(result.good_per_s for result in results),
        "hit_ratio": math.nan if steady.prefix_hit_ratio is None else steady.prefix_hit_ratio,
        "ttft_p99_ms": math.nan if steady.ttft_p99_ms is None else steady.ttft_p99_ms,
        "peak_cpu_ms": 1000 * cpu_s / steady.offered,
        "peak_tokens_per_event": effort.tokens / max(effort.writes, 1),
        "rss_mb": rss_mb,
        "wrong_or_lost": sum(result.wrong + result.lost for result in results),
        "worst_send_lag_ms": 1000 * lag_s,
    } | {
        f"{verdict}_at_{result.offered_per_s:.1f}": count / result.offered
        for result in results
        for verdict, count in ({"good": result.good} | result.not_good).items()
    }


def _highest_held(results: list[Result]) -> float:
    """A step is too short to judge its few longest prompts apart, so only the overall share counts."""
    return max((r.offered_per_s for r in results if r.good >= HELD_OVERALL * r.offered), default=0.0)


def _step_at(at_s: float) -> int:
    return min(bisect(_ENDS_S, at_s), len(STEPS) - 1)


async def _meter(stand: Stand) -> tuple[float, float]:
    await asyncio.sleep(STEPS[0][0])
    before_s = stand.cpu_s()
    await asyncio.sleep(STEPS[1][0])
    return stand.cpu_s() - before_s, stand.rss_mb()
