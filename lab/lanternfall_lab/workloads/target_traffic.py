"""The target's traffic: many kinds of request, from 10,000 tenants to a dozen models, and floods on top of it.

The seed varies the share of each kind, but keeps the mean prompt, the mean reply and what an ideal cache would hit.
All figures are assumed. journal/workloads-for-the-target.md has the reasons, and the scores.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial
from heapq import merge
from typing import NamedTuple

import numpy as np

from lanternfall.config.cost_model import Profile
from lanternfall_lab.emulation.events import Partition
from lanternfall_lab.limits import decode_lane_s
from lanternfall_lab.workloads.chat import Mix, Rates, conversations, reply_time_s
from lanternfall_lab.workloads.coding import CONCLUSION_TOKENS, TENANT, agent_sessions
from lanternfall_lab.workloads.scenario import Arrival, Scenario, Setting, Shard, with_equal_tenants
from lanternfall_lab.workloads.senders import TENANTS, with_senders
from lanternfall_lab.workloads.shapes import JUST_ONE, NO_DOCUMENTS, LogNormal, Zipf
from lanternfall_lab.workloads.weather import Level, skewed_rates, varying, wandering_links

REQUESTS_PER_S = 22_000
MEAN_PROMPT_TOKENS, MEAN_REPLY_TOKENS, IDEAL_HITS = 6200, 350, 0.7
AGENT_CALLS_PER_S = 4100
FLOODER = "flooder"

_REASONING_PER_S = 4000
_LANES = 8640  # At size 1.
_FLEET_NEEDED = 0.8  # The share of an ideal fleet that the target needs.
LOAD_UNDER_FLOOD, _DEMAND_UNDER_FLOOD = 0.7, 1.5  # Of the target, and of the fleet.
_DARK_S = 180.0
_SHARE_SIGMA = 0.3
_AGENTS_WARM_UP_S = 600.0

_CHAT = Mix(
    name="target-chat",
    systems=Zipf(5000, 1.0, LogNormal(1500, 0.9, 50, 30_000)),
    documents=NO_DOCUMENTS,
    document_share=0,
    message_tokens=LogNormal(1200, 1.7, 8, 50_000),
    reply_tokens=LogNormal(330, 0.8, 4, 2000),
    think_s=LogNormal(70, 1.1, 2, 1800),
    follow_up_odds=0.5,
)
_SHORT_CALLS = Mix(  # Classifying, routing and extracting.
    name="short-calls",
    systems=Zipf(20_000, 1.1, LogNormal(900, 0.9, 20, 10_000)),
    documents=NO_DOCUMENTS,
    document_share=0,
    message_tokens=LogNormal(400, 1.1, 8, 10_000),
    reply_tokens=LogNormal(60, 1.0, 1, 1000),
    think_s=LogNormal(1, 0, 1, 1),
    follow_up_odds=0,
    burst_factor=2,
)
_LONG_CALLS = replace(  # Retrieval and summaries, most of whose text nobody else sends.
    _SHORT_CALLS,
    name="long-calls",
    systems=Zipf(5000, 1.1, LogNormal(1500, 0.8, 100, 20_000)),
    message_tokens=LogNormal(4200, 1.0, 100, 60_000),
    reply_tokens=LogNormal(280, 0.7, 4, 2000),
)
_TOOL_CALLS = Mix(  # A program's few quick turns, under a long list of tools.
    name="tool-calls",
    systems=Zipf(2000, 1.0, LogNormal(4000, 0.6, 500, 25_000)),
    documents=NO_DOCUMENTS,
    document_share=0,
    message_tokens=LogNormal(850, 1.3, 8, 20_000),
    reply_tokens=LogNormal(140, 0.9, 4, 2000),
    think_s=LogNormal(3, 1.2, 0.05, 120),
    follow_up_odds=0.65,
)
_DOCUMENTS = Mix(
    name="documents",
    systems=Zipf(200, 1.0, LogNormal(600, 0.5, 100, 3000)),
    documents=Zipf(400_000, 0.9, LogNormal(22_000, 0.7, 3000, 110_000)),
    document_share=1,
    message_tokens=LogNormal(80, 0.9, 8, 2000),
    reply_tokens=LogNormal(300, 0.7, 4, 2000),
    think_s=LogNormal(45, 0.9, 2, 900),
    follow_up_odds=0.55,
)
_REASONING = Mix(
    name="reasoning",
    systems=Zipf(1000, 1.0, LogNormal(600, 0.8, 20, 8000)),
    documents=NO_DOCUMENTS,
    document_share=0,
    message_tokens=LogNormal(1000, 1.3, 20, 30_000),
    reply_tokens=LogNormal(4000, 0.9, 500, 30_000),
    think_s=LogNormal(90, 1.0, 2, 1800),
    follow_up_odds=0.3,
    kept_tokens=CONCLUSION_TOKENS,
)


class Kind(NamedTuple):
    """One kind of traffic. Its means are from `lanternfall_lab.studies.census`, over 15 minutes at scale 0.1."""

    arrivals: Callable[[Rates, Setting, Shard], Iterator[Arrival]]
    usual_share: float  # Of requests.
    prompt_tokens: float
    reply_tokens: float
    hit_tokens: float  # In an ideal cache.


KINDS = {
    "chat": Kind(partial(conversations, _CHAT), 0.37, 4230, 330, 2870),
    "short calls": Kind(partial(conversations, _SHORT_CALLS), 0.22, 1300, 60, 900),
    "long calls": Kind(partial(conversations, _LONG_CALLS), 0.18, 5690, 280, 1500),
    "tool calls": Kind(partial(conversations, _TOOL_CALLS), 0.12, 6670, 140, 5800),
    "documents": Kind(partial(conversations, _DOCUMENTS), 0.06, 23_160, 300, 19_900),
    "reasoning": Kind(partial(conversations, _REASONING), 0.03, 2240, 3990, 1030),
    "agents": Kind(agent_sessions, 0.015, 66_750, 570, 62_890),
}


def _flood_of(message_tokens: LogNormal, reply_tokens: LogNormal) -> Mix:
    systems = Zipf(JUST_ONE, 1.0, LogNormal(20, 0, 20, 20))
    sized = replace(_SHORT_CALLS, systems=systems, message_tokens=message_tokens, reply_tokens=reply_tokens)
    return replace(sized, name="flood", burst_factor=1)


FLOODS = {
    "long-replies": _flood_of(LogNormal(300, 0.5, 20, 2000), LogNormal(6000, 0.4, 2000, 16_000)),
    "cold-prompts": _flood_of(LogNormal(40_000, 0.5, 10_000, 110_000), LogNormal(100, 0.5, 4, 1000)),
    "tiny-calls": _flood_of(LogNormal(200, 0.5, 20, 1000), LogNormal(20, 0.5, 1, 100)),
}


def kind_shares(setting: Setting) -> dict[str, float]:
    """Draws a share for each kind, and then scales them as little as will give the target's means."""
    rng = setting.rng("kinds")
    shares = np.array([kind.usual_share * rng.lognormvariate(0, _SHARE_SIGMA) for kind in KINDS.values()])
    wanted = 1, MEAN_PROMPT_TOKENS, MEAN_REPLY_TOKENS, IDEAL_HITS * MEAN_PROMPT_TOKENS
    means = np.array([(1, k.prompt_tokens, k.reply_tokens, k.hit_tokens) for k in KINDS.values()]) / wanted
    for _ in range(20):  # Newton's method, on the logarithms so that every share stays above 0.
        shares *= np.exp(means @ np.linalg.solve(means.T * shares @ means, 1 - shares @ means))
    return dict(zip(KINDS, shares.round(9).tolist(), strict=True))


def target(setting: Setting, level: Level = lambda _at_s: 1.0) -> Scenario:
    def arrivals(shard: Shard) -> Iterator[Arrival]:
        streams = [
            KINDS[name].arrivals(
                varying(skewed_rates(setting, share * REQUESTS_PER_S), level), setting, shard
            )
            for name, share in kind_shares(setting).items()
        ]
        return with_senders(merge(*streams, key=_time_of), setting, shard)

    fleet = with_equal_tenants(setting.fleet, TENANTS)
    return Scenario(fleet, setting.duration_s, arrivals, wandering_links(setting), tenants=TENANTS)


def agents(setting: Setting) -> Scenario:
    """Agents alone, spread evenly over the regions."""
    rate = AGENT_CALLS_PER_S * setting.size * setting.load / len(setting.fleet.regions)
    arrivals = partial(agent_sessions, lambda _region, _at_s: rate, setting)
    notice = f"agents join with cold contexts, which is an overload with --warmup under {_AGENTS_WARM_UP_S:g}"
    notices = [notice] if setting.warmup_s < _AGENTS_WARM_UP_S else []
    links = wandering_links(setting)
    return Scenario(setting.fleet, setting.duration_s, arrivals, links, (TENANT,), notices=notices)


def reasoning(setting: Setting) -> Scenario:
    """Short questions with replies that take minutes, so that decode and its memory are what count."""
    arrivals = partial(conversations, _REASONING, skewed_rates(setting, _REASONING_PER_S), setting)
    return Scenario(setting.fleet, setting.duration_s, arrivals, wandering_links(setting))


def flood(mix: Mix, setting: Setting) -> Scenario:
    """Most of `target`, while one tenant floods every region from the end of the warm-up, and one goes dark.

    The watched requests are those of the other tenants in the other regions.
    """
    usual = target(replace(setting, load=LOAD_UNDER_FLOOD * setting.load))
    regions = list(setting.fleet.region_named)
    dark = setting.rng("dark").choice(regions) if len(regions) > 1 else None
    flooder = partial(flood_arrivals, mix, setting, lambda at_s: at_s >= setting.warmup_s)

    def bystanders(shard: Shard) -> Iterator[Arrival]:
        for arrival in usual.arrivals(shard):
            arrival.watched = arrival.region != dark and arrival.at_s >= setting.warmup_s
            yield arrival

    at_s, for_s = setting.warmup_s + 0.2 * setting.seconds, min(_DARK_S, 0.6 * setting.seconds)
    return replace(
        usual,
        fleet=with_equal_tenants(usual.fleet, [FLOODER]),
        arrivals=lambda shard: iter(merge(bystanders(shard), flooder(shard), key=_time_of)),
        events=[*usual.events, *([Partition(at_s=at_s, regions=(dark,), for_s=for_s)] if dark else [])],
        tenants=[*TENANTS, FLOODER],
    )


def flood_arrivals(mix: Mix, setting: Setting, level: Level, shard: Shard) -> Iterator[Arrival]:
    """Yields the flooder's requests, which all go to the first model."""
    lanes = (_DEMAND_UNDER_FLOOD - LOAD_UNDER_FLOOD * _FLEET_NEEDED) * _LANES
    rates = skewed_rates(setting, lanes / _lane_s(mix, setting.fleet.default_profile))
    model = next(iter(setting.fleet.model_named))
    for arrival in conversations(mix, varying(rates, level), setting, shard):
        arrival.tenant = FLOODER
        arrival.model = model
        yield arrival


def _lane_s(mix: Mix, profile: Profile) -> float:
    """Returns what a mean request takes of an ideal fleet: a lane's time, or its memory if that runs out first."""
    lane_tokens = profile.memory_bytes / profile.lanes / profile.kv_bytes_per_token
    prompts, replies = mix.message_tokens.table() + mix.systems.tokens.mean, mix.reply_tokens.table()
    prompt_tokens = float(prompts.mean())
    prefill_s = np.mean([profile.work_s(tokens, 0) for tokens in prompts])
    decode_s = np.mean([decode_lane_s(profile, prompt_tokens, tokens) for tokens in replies])
    token_s = np.mean([(prompt_tokens + tokens / 2) * reply_time_s(tokens) for tokens in replies])
    return float(max(prefill_s + decode_s, token_s / lane_tokens))


def _time_of(arrival: Arrival) -> float:
    return arrival.at_s
