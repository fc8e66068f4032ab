"""`herding`: thirty schedulers all believe in one fast link, and it falls to a twenty-fifth of its speed.

One region only prefills. The other only decodes, on pods that prefill ten times slower and have a lane or so
to do it on, and the link between them is flat-rate. So the planner really ships each `flex` request's 3 GB of
cache, beside interactive requests that share a prefix and move only their last block or two.
"""

from collections.abc import Iterator
from functools import partial
from heapq import merge
from itertools import islice

from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet, Link, Region
from lanternfall_lab.emulation.events import SetLink
from lanternfall_lab.workloads.scenario import KEY_BITS, Arrival, Scenario, Setting, Shard

SENDER, RECEIVER = "us-east", "us-central"
FAST_GBPS, SLOW_GBPS = 10.0, 0.4
PROMPT_TOKENS = 6000
FLEX_TENANT = "enterprise"

_BATCH_REQUESTS, _BATCH_EVERY_S = 3, 12.0  # Three quarters of what the fast link can carry.
_BATCH_LEAD_S = 1.5  # The link falls this long after a batch, while all of it is in flight.
_INTERACTIVE_PER_S = 1.5
_INTERACTIVE_FROM_S = 8.0  # By when the first of them has put their shared prefix on both sides.


def herding_fleet(schedulers: int = 30) -> Fleet:
    usual = Profile()
    decoder = replace(
        usual, lanes=3, prefill_b_ms=10 * usual.prefill_b_ms, prefill_c_ms=10 * usual.prefill_c_ms
    )
    return Fleet(
        name="herding",
        profiles={DEFAULT_PROFILE: usual, "decoder": decoder},
        regions=(
            Region(
                name=SENDER,
                cloud="aws",
                schedulers=schedulers // 2,
                prefill_pods=2,
                min_prefill_pods=2,
                decode_pods=0,
                max_pods=2,
            ),
            Region(
                name=RECEIVER,
                cloud="azure",
                schedulers=schedulers // 2,
                prefill_pods=0,
                decode_pods=2,
                min_decode_pods=2,
                max_pods=2,
                prefill_profile="decoder",
                decode_profile="decoder",
            ),
        ),
        links=tuple(
            Link(source=source, target=target, reserved_gbps=20, emulated_gbps=FAST_GBPS, rtt_ms=20)
            for source, target in ((SENDER, RECEIVER), (RECEIVER, SENDER))
        ),
    )


def herding(setting: Setting) -> Scenario:
    """The link is slow from a sixth of the way through the measured time until two thirds."""
    fall_s = setting.warmup_s + setting.seconds / 6
    events = (
        SetLink(at_s=fall_s, source=SENDER, target=RECEIVER, gbps=SLOW_GBPS),
        SetLink(at_s=fall_s + setting.seconds / 2, source=SENDER, target=RECEIVER, gbps=FAST_GBPS),
    )
    return Scenario(herding_fleet(), setting.duration_s, partial(_arrivals, setting, fall_s), events)


def _arrivals(setting: Setting, fall_s: float, shard: Shard) -> Iterator[Arrival]:
    everything = merge(_batches(setting, fall_s), _interactive(setting), key=lambda arrival: arrival.at_s)
    return islice(everything, shard.number, None, shard.of)


def _batches(setting: Setting, fall_s: float) -> Iterator[Arrival]:
    rng, at_s = setting.rng("batches"), (fall_s - _BATCH_LEAD_S) % _BATCH_EVERY_S
    while at_s < setting.duration_s:
        for _ in range(max(round(_BATCH_REQUESTS * setting.load), 1)):
            document = ((rng.getrandbits(KEY_BITS), PROMPT_TOKENS),)
            yield Arrival(at_s, rng.choice((SENDER, RECEIVER)), FLEX_TENANT, (), document, 100, flex=True)
        at_s += _BATCH_EVERY_S


def _interactive(setting: Setting) -> Iterator[Arrival]:
    rng, at_s = setting.rng("interactive"), 0.0
    system = ((rng.getrandbits(KEY_BITS), PROMPT_TOKENS),)
    while at_s < setting.duration_s:
        question = ((rng.getrandbits(KEY_BITS), rng.randrange(10, 100)),)
        yield Arrival(at_s, rng.choice((SENDER, RECEIVER)), "consumer", system, question, 60)
        at_s = max(at_s, _INTERACTIVE_FROM_S) + rng.expovariate(_INTERACTIVE_PER_S * setting.load)
