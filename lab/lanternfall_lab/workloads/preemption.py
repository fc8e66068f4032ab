"""`preemption`: `peak` at 80%, and a decode pod with 3,000 live streams is taken away.

No planner would put so many on one pod, so the scenario does: see `lanternfall_lab.policies.crowding`. They
gather in the busiest region, share thirty prefixes, and write long replies. A few more are still arriving when
the pod goes, so that some caches are only partly there. The result's stall figures are theirs. A server has an
eighteenth of a rack's lanes, and so gets an eighteenth of the crowd.
"""

from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from heapq import merge
from itertools import islice

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall_lab.emulation.events import Preempt
from lanternfall_lab.limits import TPOT_LIMIT_S
from lanternfall_lab.workloads.chat import conversations
from lanternfall_lab.workloads.peak import REQUESTS_PER_S, chat_mix
from lanternfall_lab.workloads.scenario import KEY_BITS, TENANT_SHARES, Arrival, Scenario, Setting, Shard
from lanternfall_lab.workloads.weather import skewed_rates, wandering_links

CROWD = "crowd"  # The tenant, and the staging that places its streams.
CROWD_STREAMS = 3000
STRAGGLERS = 20

_BACKGROUND_SHARE = 0.8
_GATHERS_S, _SETTLES_S, _STRAGGLES_S = 10.0, 3.0, 0.6
STRIKE_AFTER_S = _GATHERS_S + _SETTLES_S  # From the first of the crowd.
_PREFIXES, _PREFIX_TOKENS = 30, 2500
CROWD_REPLY_TOKENS = 700  # Even on an empty pod they outlast the gathering. A notice adds to it.
_RECOVERS_S = 4.0


def crowd_share(fleet: Fleet) -> float:
    """How much of the crowd one of its pods can hold."""
    return 1 / Profile().lanes if fleet.default_profile.engine == "server" else 1.0


def preemption(setting: Setting, notice_s: float = 0.0) -> Scenario:
    """The crowd starts to gather when the warm-up ends. The run lasts at least until the pod has gone."""
    setting = replace(setting, seconds=max(setting.seconds, STRIKE_AFTER_S + notice_s + _RECOVERS_S))
    reply_tokens = CROWD_REPLY_TOKENS + round(notice_s / TPOT_LIMIT_S)
    home, strikes_s = setting.fleet.regions[0].name, setting.warmup_s + STRIKE_AFTER_S
    strike = Preempt(at_s=strikes_s, region=home, role="decode", pick="busiest", notice_s=notice_s)

    def arrivals(shard: Shard) -> Iterator[Arrival]:
        rates = skewed_rates(setting, _BACKGROUND_SHARE * REQUESTS_PER_S)
        crowd = crowd_arrivals(
            setting, setting.warmup_s, strikes_s, reply_tokens, crowd_share(setting.fleet), shard
        )
        background = conversations(chat_mix(setting), rates, setting, shard)
        return iter(merge(background, crowd, key=lambda arrival: arrival.at_s))

    return Scenario(
        setting.fleet,
        setting.duration_s,
        arrivals,
        [*wandering_links(setting), strike],
        tenants=(*TENANT_SHARES, CROWD),
        staging=CROWD,
    )


preemption_with_notice = partial(preemption, notice_s=30.0)


def crowd_arrivals(
    setting: Setting, from_s: float, until_s: float, reply_tokens: int, share: float, shard: Shard
) -> Iterator[Arrival]:
    """That share of the crowd gathers from `from_s`, and stragglers come until `until_s`."""
    return islice(_crowd(setting, from_s, until_s, reply_tokens, share), shard.number, None, shard.of)


def _crowd(
    setting: Setting, from_s: float, until_s: float, reply_tokens: int, share: float
) -> Iterator[Arrival]:
    """They are `flex`, so that a busy pod queues them rather than refusing them."""
    rng, home = setting.rng("crowd"), setting.fleet.regions[0].name
    prefixes = [((rng.getrandbits(KEY_BITS), _PREFIX_TOKENS),) for _ in range(_PREFIXES)]
    straggles_s = until_s - from_s - STRIKE_AFTER_S + _STRAGGLES_S
    streams, stragglers = round(CROWD_STREAMS * share), round(STRAGGLERS * share * straggles_s / _STRAGGLES_S)
    gathering = [(from_s + _GATHERS_S * n / streams, 300) for n in range(streams)]
    straggling = [(until_s - straggles_s * (1 - n / stragglers), 6000) for n in range(stragglers)]
    for at_s, mean_tokens in gathering + straggling:
        message = ((rng.getrandbits(KEY_BITS), int(mean_tokens * rng.uniform(0.2, 1.8))),)
        yield Arrival(at_s, home, CROWD, rng.choice(prefixes), message, reply_tokens, flex=True, watched=True)
